/**
 * A deterministic {@code Environment}: machines, disks and a network that run on one thread in virtual time. Every
 * choice comes from one seed, so a run can be repeated exactly.
 */
package dev.troth.testkit.simulation;
