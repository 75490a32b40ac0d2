/** Finds proposals for rounds with intervals. The fold verifies them, so nothing here is part of the rules. */
package dev.troth.solver;
