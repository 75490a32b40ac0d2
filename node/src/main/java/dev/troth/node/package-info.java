/** The entry point of a replica's process, which connects the packages below this one. */
package dev.troth.node;
