/** Runs the solver and the verifier of rounds with intervals or zone limits, beside the fold. */
package dev.troth.node.day;
