/** Options, argument parsing and output that the subcommands share. */
package dev.troth.cli.common;
