/** Reads CSV files as spreadsheets save them: their separators, numbers and times. */
package dev.troth.cli.sheet;
