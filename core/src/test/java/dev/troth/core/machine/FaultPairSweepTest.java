package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Injects each ordered pair of faults into a round of three plants, whose state it keeps outside the state machines. It
 * runs a sample of the cases; {@code -Dtroth.core.sweepStride=1} runs all of them.
 */
class FaultPairSweepTest {
    private static final int STRIDE = Integer.getInteger("troth.core.sweepStride", 7);
    private static final List<String> OWNER_IDS = List.of("home", "east", "west");
    private static final String ROUND_ID = "home:peak";
    private static final long PLANT_KW = 100;
    private static final long WINDOW_START = DEADLINE + 20_000;
    private static final long WINDOW_END = WINDOW_START + 45_000;
    private static final long OUTAGE_MILLIS = 36_000;
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** As docs/guarantees.md states it. */
    private static final long DETECTION_MILLIS = 13_000;

    private enum FaultKind {
        PARTITION,
        PAUSE,
        /** The plant stops, and its agent declines as soon as its organization serves. */
        TRIP,
        RETIRED_BY_HOME,
        RETIRES_HOME
    }

    private enum Topology {
        /** The target needs every plant. */
        UNCONDITIONAL,
        /** So does each plant's condition. */
        TOTAL,
        /** One plant meets the target. The home's requires west's, which requires east's. */
        CHAIN;

        private static final Map<String, String> REQUIRED_IDS = Map.of("home", "west", "west", "east");

        long getTargetKw() {
            return this == CHAIN ? PLANT_KW : OWNER_IDS.size() * PLANT_KW;
        }

        PledgeTerms.Builder createPledge(String ownerId) {
            PledgeTerms.Builder terms = createFirm(ownerId + ":plant", PLANT_KW);
            if (this == TOTAL) {
                terms.getConditionBuilder().setTotalAtLeastKw(getTargetKw());
            } else if (this == CHAIN && REQUIRED_IDS.containsKey(ownerId)) {
                terms.setCondition(requirePledge(REQUIRED_IDS.get(ownerId) + ":pledge"));
            }
            return terms;
        }

        boolean holds(String ownerId, Set<String> runningIds) {
            return this == CHAIN
                    ? runningIds.contains(ownerId)
                            && (!REQUIRED_IDS.containsKey(ownerId) || holds(REQUIRED_IDS.get(ownerId), runningIds))
                    : runningIds.containsAll(OWNER_IDS);
        }
    }

    private record Fault(FaultKind kind, String organizationId) {}

    private record Case(Topology topology, Fault first, long firstMillis, Fault second, long secondMillis) {}

    @Test
    void warnsOrNotifiesEachPlantThatRunsWithoutItsConditionOrTheTarget() {
        assertThat(listUnreportedCases(Rules.NEWEST)).isEmpty();
    }

    @Test
    void findsThePairsThatVersion4DoesNotReport() {
        assertThat(listUnreportedCases(Rules.VERSION_4))
                .anyMatch(input -> input.first().kind() == FaultKind.PARTITION)
                .anyMatch(input -> input.first().kind() == FaultKind.RETIRED_BY_HOME);
    }

    /** The sample omits this case. */
    @Test
    void cancelsADeferredEffectThatRestsOnARetiredOwner() {
        Run run = new Run(
                Rules.NEWEST,
                new Case(
                        Topology.CHAIN,
                        new Fault(FaultKind.PARTITION, "west"),
                        DEADLINE + 10,
                        new Fault(FaultKind.RETIRED_BY_HOME, "east"),
                        WINDOW_START));

        assertThat(run.measureUnreportedMillis()).isLessThanOrEqualTo(DETECTION_MILLIS);
        assertThat(run.listViolations()).isEmpty();
        assertThat(run.listEffects("home")).isEmpty();
        assertThat(run.federation.getOrganization("home").notices)
                .extracting(EffectNotice::getReason)
                .containsExactly(NoticeReason.NOTICE_REASON_CONDITION_LOST);
        assertThat(run.getRound(ROUND_ID).getSettled()).isTrue();
    }

    private static List<Case> listUnreportedCases(Rules rules) {
        List<Case> cases = listCases();
        Queue<String> violations = new ConcurrentLinkedQueue<>();
        List<Case> unreported = IntStream.range(0, cases.size() / STRIDE)
                .parallel()
                .mapToObj(index -> cases.get(index * STRIDE))
                .filter(input -> {
                    Run run = new Run(rules, input);
                    long unreportedMillis = run.measureUnreportedMillis();
                    violations.addAll(run.listViolations());
                    return unreportedMillis > DETECTION_MILLIS;
                })
                .toList();
        System.out.println(rules + ": " + unreported.size() + " of " + cases.size() / STRIDE + " pairs are unreported");
        assertThat(violations).isEmpty();
        return unreported;
    }

    private static List<Case> listCases() {
        List<Fault> faults = new ArrayList<>();
        for (FaultKind kind : FaultKind.values()) {
            OWNER_IDS.stream()
                    .filter(id ->
                            !id.equals("home") || (kind != FaultKind.RETIRED_BY_HOME && kind != FaultKind.RETIRES_HOME))
                    .forEach(id -> faults.add(new Fault(kind, id)));
        }
        List<Case> cases = new ArrayList<>();
        for (Topology topology : Topology.values()) {
            for (Fault first : faults) {
                for (Fault second : faults) {
                    if (!first.equals(second)) {
                        // While the outcome is in flight, before the start, and twice in the window.
                        cases.add(new Case(topology, first, DEADLINE + 10, second, WINDOW_START));
                        cases.add(new Case(topology, first, WINDOW_START - 6_000, second, WINDOW_START - 5_500));
                        cases.add(new Case(topology, first, WINDOW_START + 2_100, second, WINDOW_START + 2_110));
                        cases.add(new Case(topology, first, WINDOW_START + 5_000, second, WINDOW_START + 22_000));
                    }
                }
            }
        }
        return cases;
    }

    /** A plant runs from its accepted acknowledgement until it trips or reads a cancellation. */
    private static final class Run extends Scenario {
        private final Case input;
        private final Set<String> startedIds = new HashSet<>();
        private final Set<String> stoppedIds = new HashSet<>();
        private final Set<String> pendingDeclineIds = new HashSet<>();
        private final Map<String, Long> resumeMillisById = new HashMap<>();

        Run(Rules rules, Case input) {
            super(rules);
            this.input = input;
            openRound(
                    ROUND_ID,
                    createRoundTerms(input.topology().getTargetKw())
                            .setWindow(Window.newBuilder()
                                    .setStartMillis(WINDOW_START)
                                    .setEndMillis(WINDOW_END)));
            for (String id : OWNER_IDS.reversed()) {
                putResources(PLANT_KW, id + ":plant");
                submitAccepted(ROUND_ID, "pledge", input.topology().createPledge(id));
            }
            federation.scheduleAction(input.firstMillis(), () -> injectFault(input.first()));
            federation.scheduleAction(input.secondMillis(), () -> injectFault(input.second()));
        }

        /** Returns the longest time for which an affected plant could read its feed, and found nothing in force. */
        long measureUnreportedMillis() {
            Map<String, Long> unreportedMillisById = new HashMap<>();
            long maxMillis = 0;
            for (long timeMillis = DEADLINE; timeMillis < WINDOW_END; timeMillis += POLL_INTERVAL_MILLIS) {
                federation.runUntil(timeMillis);
                OWNER_IDS.stream().filter(this::isServing).forEach(this::runAgent);
                Set<String> runningIds = new HashSet<>(timeMillis < WINDOW_START ? Set.of() : startedIds);
                runningIds.removeAll(stoppedIds);
                for (String id : OWNER_IDS) {
                    if (!runningIds.contains(id) || input.topology().holds(id, runningIds) || isInformed(id)) {
                        unreportedMillisById.remove(id);
                    } else if (isServing(id)) {
                        maxMillis =
                                Math.max(maxMillis, unreportedMillisById.merge(id, POLL_INTERVAL_MILLIS, Long::sum));
                    }
                }
            }
            return maxMillis;
        }

        /** Call it after {@link #measureUnreportedMillis}. */
        List<String> listViolations() {
            federation.runFor(2 * OUTAGE_MILLIS);
            return Promises.checkHistory(federation, UnaryOperator.identity()).violations().stream()
                    .map(violation -> input + ": " + violation)
                    .toList();
        }

        private void injectFault(Fault fault) {
            String id = fault.organizationId();
            long endMillis = federation.getTimeMillis() + OUTAGE_MILLIS;
            switch (fault.kind()) {
                case PARTITION -> federation.isolate(id, endMillis);
                case PAUSE -> {
                    federation.pause(id, endMillis);
                    resumeMillisById.put(id, endMillis);
                }
                case TRIP -> {
                    stoppedIds.add(id);
                    pendingDeclineIds.add(id);
                }
                case RETIRED_BY_HOME -> retirePeer("home", id);
                case RETIRES_HOME -> retirePeer(id, "home");
            }
        }

        private void retirePeer(String organizationId, String peerId) {
            if (isServing(organizationId)) {
                federation.execute(organizationId, ADMIN, createRetire(peerId));
            }
        }

        private void runAgent(String id) {
            TestOrganization owner = federation.getOrganization(id);
            if (owner.notices.stream().anyMatch(notice -> notice.getReason() != NOTICE_REASON_TARGET_LOST)) {
                stoppedIds.add(id);
            }
            if (pendingDeclineIds.remove(id)) {
                tryRespond(id, EFFECT_RESPONSE_DECLINED);
            } else if (!owner.listEffects().isEmpty()
                    && !startedIds.contains(id)
                    && !stoppedIds.contains(id)
                    && tryRespond(id, EFFECT_RESPONSE_ACKNOWLEDGED)) {
                startedIds.add(id);
            }
        }

        private boolean tryRespond(String id, EffectResponse response) {
            return getRefusal(federation.execute(id, AGENT, createResponse(id + ":pledge", response)))
                    .getMessage()
                    .isEmpty();
        }

        private boolean isServing(String id) {
            return resumeMillisById.getOrDefault(id, 0L) <= federation.getTimeMillis();
        }

        private boolean isInformed(String id) {
            TestOrganization owner = federation.getOrganization(id);
            return !owner.notices.isEmpty()
                    || (!owner.warnings.isEmpty() && owner.warnings.getLast().getReason() != WARNING_REASON_CLEARED);
        }
    }
}
