/** Rounds that contend for shared capacity at one deadline, run through the state machines alone in virtual time. */
package dev.troth.testkit.contention;
