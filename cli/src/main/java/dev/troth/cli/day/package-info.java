/** Rounds with intervals: their targets and bids from CSV, and their results as text. */
package dev.troth.cli.day;
