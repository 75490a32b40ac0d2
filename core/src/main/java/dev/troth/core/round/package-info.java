/** The round actor, which lives at a round's home, accepts pledges and decides the outcome. */
package dev.troth.core.round;
