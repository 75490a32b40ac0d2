package dev.troth.testkit.load;

import dev.troth.testkit.fault.Fault;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the driver observed while it sent a workload.
 *
 * @param endNanos when it stopped waiting
 * @param drained whether every pledge had been answered and every outcome applied everywhere by then
 * @param setupOverrunNanos the most that a round's opening followed its first pledge
 * @param maxDispatchLagNanos the most that the driver itself delayed a measured pledge
 * @param samples taken at regular intervals over the measured time, from its start to its end
 */
record Measurement(
        PledgeLog pledges,
        OutcomeLog outcomes,
        long endNanos,
        boolean drained,
        long setupOverrunNanos,
        long maxDispatchLagNanos,
        OptionalLong resendCount,
        List<InjectedFault> faults,
        List<UsageMonitor.Sample> samples) {

    /** {@code nanos} is just after the signal was sent. */
    record InjectedFault(Fault fault, String target, long nanos) {}
}
