/** What an organization in a round's audience knows about that round, including its own pledges in it. */
package dev.troth.core.participation;
