/** Commands for rounds, pledges and effects. */
package dev.troth.cli.round;
