package dev.troth.testkit.load;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.fault.FaultInjector;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The timed part of a run: sends the pledges, injects the faults and samples resource usage, each on its own thread. */
final class LoadDriver {
    private static final int SAMPLE_INTERVAL_COUNT = 10;
    /** The leader is looked up this long before a fault, so that the lookup does not delay it. */
    private static final long TARGET_LOOKUP_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Workload workload;
    private final LoadOptions options;
    private final RunClock clock;
    private final UsageMonitor usage;
    private final Consumer<String> progress;
    private final PledgeLog pledges;

    LoadDriver(Workload workload, LoadOptions options, RunClock clock, UsageMonitor usage, Consumer<String> progress) {
        this.workload = workload;
        this.options = options;
        this.clock = clock;
        this.usage = usage;
        this.progress = progress;
        this.pledges = new PledgeLog(workload.pledges().size());
    }

    /** {@code roundOpener} runs concurrently, and returns its overrun in nanoseconds. */
    Measurement run(
            Cluster cluster,
            RequestFactory requests,
            PledgeSender sender,
            OutcomeLog outcomes,
            LongSupplier roundOpener) {
        CompletableFuture<Long> setupOverrun = startThread("round-opener", roundOpener::getAsLong);
        CompletableFuture<List<Measurement.InjectedFault>> faults =
                startThread("fault-injector", () -> injectFaults(cluster));
        CompletableFuture<List<UsageMonitor.Sample>> sampling = startThread("usage-sampler", this::sampleUsage);

        long maxDispatchLagNanos =
                sendPledges(requests, sender, CompletableFuture.anyOf(onFailure(setupOverrun), onFailure(faults)));
        long setupOverrunNanos = setupOverrun.join();
        List<Measurement.InjectedFault> injectedFaults = faults.join();
        List<UsageMonitor.Sample> samples = sampling.join();
        long timeoutNanos = Math.max(clock.getNanos(), workload.getLastDeadlineNanos())
                + options.drainTimeout().toNanos();
        boolean drained = clock.waitUntil(
                () -> pledges.getReplyCount() == workload.pledges().size() && outcomes.isComplete(), timeoutNanos);
        if (workload.primaryGroup() == PlannedRound.Group.STAMPEDE) {
            // Closing the round is part of a stampede's cost, and happens after the measured time.
            samples.add(usage.takeSample(clock.getNanos()));
        }
        return new Measurement(
                pledges,
                outcomes,
                clock.getNanos(),
                drained,
                setupOverrunNanos,
                maxDispatchLagNanos,
                sender.getResendCount(),
                injectedFaults,
                samples);
    }

    /** Returns the largest delay of a measured pledge. It stops early once {@code failure} completes. */
    private long sendPledges(RequestFactory requests, PledgeSender sender, CompletableFuture<?> failure) {
        long intervalNanos = Math.max(1, options.batchInterval().toNanos());
        long maxLagNanos = 0;
        for (int index = 0; index < workload.pledges().size(); index++) {
            if (failure.isDone()) {
                failure.join();
            }
            PlannedPledge pledge = workload.pledges().get(index);
            long releaseNanos = Math.ceilDiv(pledge.sendNanos(), intervalNanos) * intervalNanos;
            long lagNanos = clock.sleepUntil(releaseNanos) - releaseNanos;
            if (pledge.sendNanos() >= workload.measureStartNanos()) {
                maxLagNanos = Math.max(maxLagNanos, lagNanos);
            }
            int pledgeIndex = index;
            var _ = sender.submit(
                            workload.getOrganizationIndex(pledge),
                            pledge.resourceIndex(),
                            requests.createPledgeRequest(index))
                    .thenAccept(response -> pledges.record(pledgeIndex, response, clock.getNanos()));
        }
        return maxLagNanos;
    }

    private List<Measurement.InjectedFault> injectFaults(Cluster cluster) {
        List<Measurement.InjectedFault> injected = new ArrayList<>();
        try (FaultInjector injector = new FaultInjector(cluster)) {
            for (Fault fault : workload.faults()) {
                clock.sleepUntil(fault.startNanos() - TARGET_LOOKUP_LEAD_NANOS);
                if (injected.stream()
                                .anyMatch(earlier -> earlier.fault().organizationIndex() == fault.organizationIndex())
                        && injector.isRecovering(fault)) {
                    progress.accept("skipping " + fault.formatName() + ": a replica of its organization is not ready");
                    continue;
                }
                List<ClusterReplica> targets = injector.findTargets(fault);
                usage.takeSample(clock.getNanos()); // Keeps the CPU time of a process that is about to exit.
                clock.sleepUntil(fault.startNanos());
                injector.inject(fault.kind(), targets);
                long injectedNanos = clock.getNanos();
                injected.add(new Measurement.InjectedFault(fault, targets.toString(), injectedNanos));
                progress.accept(fault.formatName() + " " + targets);
                clock.sleepUntil(injectedNanos + fault.duration().toNanos());
                injector.recover();
            }
        }
        return injected;
    }

    private List<UsageMonitor.Sample> sampleUsage() {
        List<UsageMonitor.Sample> samples = new ArrayList<>();
        long durationNanos = workload.measureEndNanos() - workload.measureStartNanos();
        for (int index = 0; index <= SAMPLE_INTERVAL_COUNT; index++) {
            long nanos = workload.measureStartNanos() + durationNanos * index / SAMPLE_INTERVAL_COUNT;
            clock.sleepUntil(nanos);
            samples.add(usage.takeSample(nanos));
            progress.accept(100 * index / SAMPLE_INTERVAL_COUNT + "% measured, " + pledges.getReplyCount() + " of "
                    + workload.pledges().size() + " pledges answered");
        }
        return samples;
    }

    private static <T> CompletableFuture<T> startThread(String name, Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                task, Thread.ofPlatform().name(name).daemon()::start);
    }

    /** Returns a future that fails if {@code future} does, and otherwise never completes. */
    private static CompletableFuture<?> onFailure(CompletableFuture<?> future) {
        return future.thenCompose(_ -> new CompletableFuture<Void>());
    }
}
