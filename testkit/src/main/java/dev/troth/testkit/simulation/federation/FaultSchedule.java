package dev.troth.testkit.simulation.federation;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Injects overlapping faults at random times. Each run enables a random subset of the kinds (swarm testing), because a
 * run with every kind spends too little time in any one combination.
 */
final class FaultSchedule {
    private static final List<String> CLOSING_FAULT_NAMES =
            List.of("isolate_organization", "cut_link_between_organizations", "pause", "power_loss");

    private final RunContext context;
    private final Choices choices;
    private final SimulatedFederation federation;
    private final List<Fault> enabledFaults;
    private final List<Fault> closingFaults;
    private final double closingFaultProbability;
    private final long maxGapMillis;
    private final long maxDurationMillis;
    private final boolean focused;
    private final Map<Integer, Runnable> activeFaults = new LinkedHashMap<>();
    private int faultCount;
    private boolean stopped;

    FaultSchedule(RunContext context, SimulatedFederation federation, List<Fault> faults, Duration maxDuration) {
        this.context = context;
        this.choices = context.createChoices();
        this.federation = federation;
        this.enabledFaults = choices.drawSubset(faults, choices.drawElement(List.of(0.15, 0.3, 0.6)));
        this.closingFaults = faults.stream()
                .filter(fault -> CLOSING_FAULT_NAMES.contains(fault.name()))
                .toList();
        this.closingFaultProbability = choices.drawElement(List.of(0.0, 0.3, 0.7));
        this.maxGapMillis = choices.drawElement(List.of(600L, 1_500L, 4_000L, 8_000L));
        this.maxDurationMillis = maxDuration.toMillis();
        this.focused = choices.drawChance(0.4);
    }

    void start() {
        context.schedule(choices.drawDuration(100, maxGapMillis), () -> {
            if (!stopped && !enabledFaults.isEmpty()) {
                injectFault(choices.drawElement(enabledFaults));
                start();
            }
        });
    }

    /** Closing takes a few round trips, which faults at uniformly random times would seldom hit. */
    void onDeadlinePlanned(Duration timeUntilDeadline) {
        if (choices.drawChance(closingFaultProbability)) {
            context.schedule(timeUntilDeadline.plusMillis(choices.drawInt(-50, 150)), () -> {
                if (!stopped) {
                    injectFault(choices.drawElement(closingFaults));
                }
            });
        }
    }

    /** Makes some organizations stop just after they have voted, so that their votes grow stale. */
    void injectFaultsAfterVotes(BlockMonitor monitor) {
        double probability = choices.drawElement(List.of(0.0, 0.03, 0.15));
        monitor.setVoteListener(voterId -> {
            if (choices.drawChance(probability)) {
                context.schedule(Duration.ZERO, () -> {
                    if (!stopped) {
                        context.incrementCounter("fault_after_vote");
                        injectFault(choices.drawElement(closingFaults), federation.getOrganization(voterId));
                    }
                });
            }
        });
    }

    /** Ends every active fault, and injects no more. */
    void stop() {
        stopped = true;
        List.copyOf(activeFaults.keySet()).forEach(this::endFault);
    }

    private void injectFault(Fault fault) {
        List<SimulatedOrganization> organizations = federation.getOrganizations();
        injectFault(fault, focused ? organizations.getFirst() : choices.drawElement(organizations));
    }

    private void injectFault(Fault fault, SimulatedOrganization target) {
        Runnable end = fault.injector().apply(target);
        if (end != null) {
            int faultId = faultCount++;
            Duration duration = choices.drawDuration(choices.drawChance(0.5) ? 10 : 500, maxDurationMillis);
            context.recordStep("fault." + fault.name(), target + " for " + duration.toMillis() + " ms");
            activeFaults.put(faultId, end);
            context.schedule(duration, () -> endFault(faultId));
        }
    }

    private void endFault(int faultId) {
        Runnable end = activeFaults.remove(faultId);
        if (end != null) {
            end.run();
        }
    }
}
