/** The command that runs the deterministic simulation. */
package dev.troth.testtools.simulation;
