/** What every actor runs on: its event log, its residence in memory, timers and outgoing streams. */
package dev.troth.core.actor;
