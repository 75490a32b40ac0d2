/** Judges the cells of the fault matrix, with the same limits for the simulation and for real processes. */
package dev.troth.testkit.matrix;
