package dev.troth.testkit.load;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.Command;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.testkit.load.SlowOrganization.CertifiedBlock;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound.Group;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Runs the aligned workload on {@link SlowOrganization}s. Unlike a replay, it shows the work that a slow fold causes for
 * itself: its answers become stale, and it evaluates rounds again.
 */
final class SlowDeadlineBenchmark {
    private static final int PRELOAD_PLEDGES_PER_SECOND = 100_000;
    private static final int PRELOAD_STEP_MILLIS = 25;
    private static final int ONE_WAY_MILLIS = 20;
    private static final int SLOW_LEAD_MILLIS = 2_000;
    private static final Duration MEASURED_DURATION = Duration.ofSeconds(24);

    private final Workload workload;
    private final List<String> organizationIds;
    private final Map<String, SlowOrganization> organizations = new LinkedHashMap<>();
    private final RunClock clock = new RunClock(Instant.parse("2027-01-01T00:00:00Z"));
    private final RequestFactory requests;
    private final long deadlineMillis;

    /** By aligned round: the time from the deadline to the certificate of its last effect, or else of its decision. */
    private final Map<String, Long> latenciesMillis = new HashMap<>();

    private final Map<String, Integer> eventCounts = new TreeMap<>();
    private final List<Long> decisionsMillis = new ArrayList<>();
    private int settledCount;
    private long earlyFoldNanos;
    private long closingFoldNanos;

    private SlowDeadlineBenchmark(Traffic traffic, Workload workload) {
        this.workload = workload;
        organizationIds = traffic.organizationIds();
        requests = new RequestFactory(workload, organizationIds, clock.toEpochMillis(0), Duration.ofDays(1));
        deadlineMillis = clock.toEpochMillis(workload.rounds().getLast().deadlineNanos());
    }

    static void runPasses(Traffic traffic, int roundCount, List<Integer> slowdowns) {
        Workload workload = Workloads.createAligned(traffic, MEASURED_DURATION, roundCount, PRELOAD_PLEDGES_PER_SECOND);
        for (int slowdown : slowdowns) {
            var benchmark = new SlowDeadlineBenchmark(traffic, workload);
            benchmark.provision();
            benchmark.submitPledges(slowdown);
            benchmark.printResult(slowdown);
        }
    }

    private void provision() {
        Federation.Builder federation =
                Federation.newBuilder().setId("benchmark").setRulesVersion(Rules.NEWEST.encode());
        organizationIds.forEach(
                id -> federation.addOrganizations(Organization.newBuilder().setId(id)));
        organizationIds.forEach(id -> organizations.put(id, new SlowOrganization(id, federation.build())));
        for (int index = 0; index < workload.resources().size(); index++) {
            addCommand(
                    workload.resources().get(index).organizationIndex(),
                    Command.newBuilder().setPutResource(requests.createResourceRequest(index)));
        }
        for (int index = 0; index < workload.rounds().size(); index++) {
            addCommand(
                    workload.rounds().get(index).homeIndex(),
                    Command.newBuilder().setOpenRound(requests.createRoundRequest(index, clock.toEpochMillis(0))));
            if (workload.rounds().get(index).group() == Group.ALIGNED) {
                latenciesMillis.put(requests.getRoundIds().get(index), Long.MAX_VALUE);
            }
        }
        for (long offsetMillis = -1_000; offsetMillis < 0; offsetMillis += PRELOAD_STEP_MILLIS) {
            proposeBlocks(clock.toEpochMillis(0) + offsetMillis, 0);
        }
    }

    private void submitPledges(int slowdown) {
        List<PlannedPledge> pledges = workload.pledges();
        int index = 0;
        for (long nowNanos = 0; nowNanos < workload.measureEndNanos() && settledCount < latenciesMillis.size(); ) {
            for (; index < pledges.size() && pledges.get(index).sendNanos() <= nowNanos; index++) {
                addCommand(
                        workload.getOrganizationIndex(pledges.get(index)),
                        Command.newBuilder().setSubmitPledge(requests.createPledgeRequest(index)));
            }
            long nowMillis = clock.toEpochMillis(nowNanos);
            proposeBlocks(nowMillis, nowMillis < deadlineMillis - SLOW_LEAD_MILLIS ? 0 : slowdown);
            nowNanos += TimeUnit.MILLISECONDS.toNanos(
                    nowMillis < deadlineMillis - 2 * SLOW_LEAD_MILLIS ? PRELOAD_STEP_MILLIS : 1);
        }
    }

    private void addCommand(int organizationIndex, Command.Builder command) {
        getOrganization(organizationIds.get(organizationIndex)).addCommand(command);
    }

    private void proposeBlocks(long nowMillis, int slowdown) {
        organizations.forEach((id, organization) -> {
            CertifiedBlock block = organization.proposeBlock(nowMillis, slowdown);
            if (block != null) {
                sendMessages(id, block);
                if (slowdown > 0) {
                    recordBlock(id, block);
                }
            }
        });
    }

    private void sendMessages(String senderId, CertifiedBlock block) {
        for (OutgoingMessages batch : block.output().outgoing()) {
            if (!batch.receiver().equals(senderId)) {
                Delivery delivery = new Delivery(
                        senderId,
                        batch.firstSequence(),
                        batch.messages(),
                        batch.acknowledgedCount(),
                        Rules.NEWEST.getVersion());
                getOrganization(batch.receiver()).addDelivery(block.certifiedMillis() + ONE_WAY_MILLIS, delivery);
            }
        }
    }

    private void recordBlock(String organizationId, CertifiedBlock block) {
        long latencyMillis = block.certifiedMillis() - deadlineMillis;
        for (Event event : block.output().events().list(Event.KindCase.ROUND)) {
            if (latenciesMillis.containsKey(event.getActorId())) {
                eventCounts.merge(event.getRound().getKindCase().name(), 1, Integer::sum);
                settledCount += event.getRound().hasSettled() ? 1 : 0;
                if (event.getRound().hasDecided()) {
                    latenciesMillis.put(event.getActorId(), latencyMillis);
                    decisionsMillis.add(latencyMillis);
                }
            }
        }
        block.output()
                .effects()
                .forEach(effect -> latenciesMillis.computeIfPresent(
                        effect.toProto().getRoundId(), (_, millis) -> Math.max(millis, latencyMillis)));
        if (organizationId.equals(organizationIds.getFirst())) {
            if (block.output().timeMillis() < deadlineMillis) {
                earlyFoldNanos += block.foldNanos();
            } else {
                closingFoldNanos += block.foldNanos();
            }
        }
    }

    private void printResult(int slowdown) {
        List<Long> sorted = new ArrayList<>(latenciesMillis.values());
        sorted.sort(null);
        decisionsMillis.sort(null);
        System.out.println("slowdown " + slowdown + ": deadline-to-effect p50 " + sorted.get(sorted.size() / 2)
                + " ms, p99 " + sorted.get(sorted.size() * 99 / 100) + " ms; p99 of " + decisionsMillis.size()
                + " decisions " + decisionsMillis.get(decisionsMillis.size() * 99 / 100) + " ms; busiest fold "
                + TimeUnit.NANOSECONDS.toMillis(earlyFoldNanos) + " ms before and "
                + TimeUnit.NANOSECONDS.toMillis(closingFoldNanos) + " ms after the deadline\n  " + eventCounts);
    }

    private SlowOrganization getOrganization(String id) {
        return Objects.requireNonNull(organizations.get(id));
    }
}
