package dev.troth.testkit.load;

import java.util.OptionalLong;

/**
 * What the driver saw of one round's closing. Each latency counts from the deadline. The participants are the home and
 * the organizations that pledged.
 *
 * @param deadlineMillis wall-clock time
 * @param decidedAtMillis the time of the home's deciding block, or 0 if no organization reported the outcome
 * @param outcomeNanos until the home reported the outcome
 * @param lastEffectNanos until {@code lastOrganizationId}, the last participant, reported it
 * @param skewNanos from the first participant's report to the last one's
 * @param feedNanos until the feeds had returned every effect; empty if they were not read, or if the round has none
 */
record RoundTiming(
        String roundId,
        long deadlineMillis,
        long decidedAtMillis,
        long outcomeNanos,
        String lastOrganizationId,
        long lastEffectNanos,
        long skewNanos,
        OptionalLong feedNanos) {}
