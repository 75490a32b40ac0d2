package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.ParticipationEvent;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Runs the random workloads under complete logs. At each checkpoint, {@link TestOrganization} compares every resource and
 * participation with the one that its own decoded events rebuild.
 */
class EscrowRebuildTest {
    private static final int SEED_COUNT = Math.max(40, Integer.getInteger("troth.core.seeds", 0));

    /** About the number of blocks that one organization executes in a workload. */
    private static final int MAX_UPGRADE_HEIGHT = 150;

    @Test
    void rebuildsEachActorFromItsOwnEvents() {
        Set<Object> observed = new HashSet<>();
        var derating = new RandomGrantTest.Workload(28);
        derating.runAndCheck();
        derating.east.events.forEach(event -> observed.add(getKind(event)));
        var expiry = new AcknowledgementExpiryTest();
        expiry.claimEffect();
        expiry.federation.runFor(20_000);
        expiry.federation.storeCheckpoints();
        expiry.federation.getOrganization("east").events.forEach(event -> observed.add(getKind(event)));
        for (long seed = 0; seed < 40; seed++) {
            var workload = new ContingencyWorkload(seed);
            if (seed >= 10) {
                RandomRetirementTest.scheduleRetirements(
                        new SplittableRandom(seed), workload.federation, Requests.DEADLINE);
            }
            workload.run();
            workload.federation
                    .getOrganizations()
                    .forEach(organization -> organization.events.forEach(event -> observed.add(getKind(event))));
        }
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            for (TestFederation federation : runWorkloads(seed, _ -> true)) {
                for (TestOrganization organization : federation.getOrganizations()) {
                    assertThat(organization.listInvalidMessageReasons())
                            .as("seed=%d", seed)
                            .isEmpty();
                    organization.events.forEach(event -> observed.add(getKind(event)));
                }
            }
        }
        assertThat(observed)
                .as("the workloads reach every kind of event")
                .containsAll(EnumSet.complementOf(EnumSet.of(EscrowEvent.KindCase.KIND_NOT_SET)))
                .contains((Object[]) ParticipationEvent.KindCase.values());
    }

    @Test
    void rebuildsEachActorWhenPeersAreFaulty() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            RandomWorkload workload = new RandomWorkload(seed, Rules.NEWEST);
            workload.federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
            assertThatCode(workload::run).as("seed=%d", seed).doesNotThrowAnyException();
        }
    }

    /** Withholding an event plants the bug that a live actor changes without one. */
    @Test
    void detectsAChangeThatHasNoEvent() {
        List<Object> kinds = List.of(
                EscrowEvent.KindCase.RESOURCE_PUT,
                EscrowEvent.KindCase.RECORDED,
                EscrowEvent.KindCase.ANSWERED,
                EscrowEvent.KindCase.WITHDRAW_REQUESTED,
                EscrowEvent.KindCase.WITHDRAW_ANSWERED,
                EscrowEvent.KindCase.LOCK_CHANGED,
                EscrowEvent.KindCase.POOL_CHANGED,
                EscrowEvent.KindCase.RESOLVED,
                EscrowEvent.KindCase.EFFECT_ISSUED,
                EscrowEvent.KindCase.EFFECT_RESPONDED,
                EscrowEvent.KindCase.CONDITION_LOST,
                EscrowEvent.KindCase.RESOURCE_STATE,
                EscrowEvent.KindCase.PLEDGE_STATE,
                EscrowEvent.KindCase.COMMITMENTS_PRUNED,
                ParticipationEvent.KindCase.ANNOUNCED,
                ParticipationEvent.KindCase.CLOSING_OBSERVED,
                ParticipationEvent.KindCase.OUTCOME_APPLIED,
                ParticipationEvent.KindCase.NOTICE_RECEIVED,
                ParticipationEvent.KindCase.STATE);
        for (Object kind : kinds) {
            assertThatThrownBy(
                            () -> {
                                for (long seed = 0; seed < SEED_COUNT; seed++) {
                                    runWorkloads(seed, event -> !getKind(event).equals(kind));
                                }
                            },
                            "without kind=%s",
                            kind)
                    .isInstanceOf(AssertionError.class)
                    .cause()
                    .hasStackTraceContaining("escrow.Rebuilt");
        }
    }

    /** An even seed starts with its last rules. With an odd one, each organization upgrades at a random height. */
    private static List<TestFederation> runWorkloads(long seed, Predicate<Event> rebuildFilter) {
        Rules lastRules = seed % 4 < 2 ? Rules.NEWEST : Rules.VERSION_3;
        Rules initialRules = seed % 2 == 0 ? lastRules : Rules.VERSION_1;
        RandomWorkload contended = new RandomWorkload(seed, initialRules);
        IrregularWorkload irregular = new IrregularWorkload(seed, initialRules);
        List<TestFederation> federations = List.of(contended.federation, irregular.federation);
        SplittableRandom random = new SplittableRandom(seed);
        for (TestFederation federation : federations) {
            for (TestOrganization organization : federation.getOrganizations()) {
                long upgradeHeight = random.nextInt(2, MAX_UPGRADE_HEIGHT);
                EnumSet.range(Rules.VERSION_1, lastRules)
                        .forEach(rules -> organization.upgradeHeights.put(rules, upgradeHeight));
                organization.rebuildFilter = rebuildFilter;
            }
        }
        try {
            contended.run();
            irregular.run();
            federations.forEach(TestFederation::storeCheckpoints);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed=" + seed, e);
        }
        return federations;
    }

    private static Object getKind(Event event) {
        return event.hasEscrow()
                ? event.getEscrow().getKindCase()
                : event.getParticipation().getKindCase();
    }
}
