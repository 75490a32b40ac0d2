package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createRetire;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.round.RoundReplay;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RetirementState;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.WarningReason;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Retires an organization that keeps running, so the history checker sees what it really decided. {@link Seeds} has the options. */
class RandomRetirementTest {
    private final Set<Object> observed = ConcurrentHashMap.newKeySet();

    @ParameterizedTest
    @EnumSource
    void keepsThePromisesUnderContention(Rules initialRules) {
        Seeds.checkAll(60, seed -> {
            var workload = new RandomWorkload(seed, initialRules);
            checkRun(seed, workload.federation, START + 2_000, workload::run);
        });
        assertThat(observed)
                .contains(
                        RoundEvent.KindCase.PARTICIPANT_RETIRED,
                        EscrowEvent.KindCase.ABANDONED,
                        ParticipationEvent.KindCase.ABANDONED_BY);
    }

    @ParameterizedTest
    @EnumSource
    void keepsThePromisesWhenPlantsFailToDeliver(Rules initialRules) {
        Seeds.checkAll(60, seed -> {
            var workload = new DisruptedWorkload(seed, initialRules);
            checkRun(seed, workload.federation, START + DisruptedWorkload.OPEN_MILLIS, workload::run);
        });
        assertThat(observed).contains(RoundEvent.KindCase.PARTICIPANT_RETIRED, EscrowEvent.KindCase.ABANDONED);
    }

    @Test
    void keepsThePromisesAfterTheDecision() {
        Seeds.checkAll(150, seed -> {
            var workload = seed % 2 == 0
                    ? new ContingencyWorkload(seed)
                    : new ContingencyWorkload(seed, TestFederation.BURST_LIMITS);
            checkRun(seed, workload.federation, DEADLINE + 10_000, workload::run);
        });
        assertThat(observed)
                .contains(
                        DeclineCause.DECLINE_CAUSE_RETIRED,
                        WarningReason.WARNING_REASON_PARTLY_ABANDONED,
                        ParticipationEvent.KindCase.LOSSES_RECEIVED,
                        ParticipationEvent.KindCase.LOSSES_REPORTED,
                        ParticipationEvent.KindCase.OUTCOME_LEARNED,
                        RoundEvent.KindCase.STANDBY_CALLED);
    }

    @Test
    void keepsThePromisesWhileRoundsArePostponed() {
        Seeds.checkAll(160, seed -> {
            var workload = new ContingencyWorkload(seed);
            workload.federation.postponeRounds(seed);
            checkRun(seed, workload.federation, DEADLINE + 10_000, workload::run);
        });
        assertThat(observed).contains(DeclineCause.DECLINE_CAUSE_RETIRED);
    }

    /** A long run also finds the notices that the known issues of {@link PartialOutcomeTest} lack. */
    @Test
    void keepsThePromisesUnderAdministrativeChanges() {
        Seeds.checkAll(40, seed -> {
            var workload =
                    new ContingencyWorkload(seed, seed % 2 == 0 ? EscrowLimits.DEFAULT : TestFederation.BURST_LIMITS);
            if (seed % 3 == 0) {
                workload.federation.postponeRounds(seed);
            }
            AdministrativeChanges.scheduleChanges(seed, workload.federation);
            checkRun(seed, workload.federation, DEADLINE + 10_000, workload::run);
        });
        assertThat(observed)
                .contains(
                        RoundEvent.KindCase.STANDBY_CALLED,
                        EscrowEvent.KindCase.COMMITMENTS_PRUNED,
                        RetirementState.RETIREMENT_STATE_LEAVING);
    }

    private void checkRun(long seed, TestFederation federation, long deadlineMillis, Runnable workload)
            throws VerificationException {
        scheduleRetirements(new SplittableRandom(~seed), federation, deadlineMillis);
        workload.run();
        Promises.checkTimersEnd(federation);
        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
        for (TestOrganization organization : federation.getOrganizations()) {
            Promises.checkNothingIsHeld(organization);
            assertThat(organization
                            .query(queries -> queries.listRounds(false, "", 1))
                            .getRoundsList())
                    .isEmpty();
            for (Event event : organization.events) {
                observed.addAll(List.of(
                        event.getRound().getKindCase(),
                        event.getEscrow().getKindCase(),
                        event.getOrganization().getRetirementChanged().getState(),
                        event.getParticipation().getKindCase()));
                if (event.getRound().hasOpened()) {
                    RoundReplay.replay(
                            event.getActorId(),
                            organization.listRoundEvents(event.getActorId()),
                            organization.rulesByHeight::get,
                            location -> federation
                                    .getOrganization(location.getSender())
                                    .sent
                                    .get(organization.id)
                                    .get((int) location.getSequence()));
                }
            }
            organization.notices.forEach(notice -> observed.add(notice.getCause()));
            organization.warnings.forEach(warning -> observed.add(warning.getReason()));
        }
    }

    /** The rounds open under the initial rules. The members retire the organization at different times, or never. */
    static void scheduleRetirements(SplittableRandom random, TestFederation federation, long deadlineMillis) {
        List<TestOrganization> organizations = List.copyOf(federation.getOrganizations());
        String retiredId = organizations.get(random.nextInt(organizations.size())).id;
        boolean upgradesRetired = random.nextInt(4) != 0;
        long spreadMillis = List.of(300L, 4_000L, 30_000L).get(random.nextInt(3));
        federation.scheduleAction(deadlineMillis - 400, () -> {
            organizations.stream()
                    .filter(organization -> upgradesRetired || !organization.id.equals(retiredId))
                    .forEach(RandomRetirementTest::upgradeRules);
            federation.storeCheckpoints();
        });
        federation.scheduleAction(
                deadlineMillis + 100_000,
                () -> retireWithholdingPeers(federation, federation.getOrganization(retiredId)));
        if (random.nextBoolean()) {
            long healMillis = deadlineMillis + random.nextLong(2 * spreadMillis);
            federation.scheduleAction(
                    deadlineMillis + random.nextLong(-200, 200), () -> federation.isolate(retiredId, healMillis));
        }
        for (TestOrganization organization : organizations) {
            if (random.nextInt(5) >= (organization.id.equals(retiredId) ? 4 : 1)) {
                federation.scheduleAction(
                        deadlineMillis + random.nextLong(-200, spreadMillis),
                        () -> federation.execute(organization.id, ADMIN, createRetire(retiredId)));
            }
        }
    }

    private static void upgradeRules(TestOrganization organization) {
        EnumSet.allOf(Rules.class).forEach(rules -> organization.upgradeHeights.put(rules, 0L));
    }

    /** An organization that was retired under earlier rules is not told, so its own admin has to retire those peers. */
    private static void retireWithholdingPeers(TestFederation federation, TestOrganization retired) {
        upgradeRules(retired);
        federation.getOrganizations().stream()
                .filter(peer -> peer.events.stream()
                        .anyMatch(event ->
                                event.getOrganization().getRetirementChanged().getStreamWithheld()))
                .toList()
                .forEach(peer -> federation.execute(retired.id, ADMIN, createRetire(peer.id)));
    }
}
