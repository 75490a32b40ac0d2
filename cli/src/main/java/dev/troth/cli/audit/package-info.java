/** The {@code troth audit} commands. */
package dev.troth.cli.audit;
