/** A realistic federation for demonstrations and benchmarks: 4,000 resources and their line topology. */
package dev.troth.grid;
