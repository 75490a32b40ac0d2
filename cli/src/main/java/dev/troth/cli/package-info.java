/** The entry point of the {@code troth} command. */
package dev.troth.cli;
