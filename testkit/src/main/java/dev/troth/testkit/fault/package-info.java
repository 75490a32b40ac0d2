/** Kills and pauses the processes of a local cluster on a schedule. */
package dev.troth.testkit.fault;
