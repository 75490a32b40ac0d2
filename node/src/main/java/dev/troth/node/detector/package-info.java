/** Finds the replica or the route that is much slower than its siblings. No result affects safety. */
package dev.troth.node.detector;
