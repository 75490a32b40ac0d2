package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** {@link Seeds} has the options for a longer run. */
class RandomContingencyTest {
    @Test
    void keepsEveryPromiseAfterTheDecision() {
        checkSeeds(ContingencyWorkload::new);
    }

    @Test
    void keepsEveryPromiseAfterACommonDeadline() {
        checkSeeds(seed -> {
            var workload = new ContingencyWorkload(seed, TestFederation.BURST_LIMITS);
            // A checkpoint sends every postponed message.
            workload.federation.disableCheckpointsUntil(seed % 2 == 0 ? 0 : DEADLINE + 16_000);
            return workload;
        });
    }

    @Test
    void keepsEveryPromiseWithRetainedConditions() {
        checkSeeds(seed -> {
            var workload = new ContingencyWorkload(seed);
            workload.federation.postponeRounds(seed);
            return workload;
        });
    }

    @Test
    void acceptsAWarningThatFollowsANoticeInOneBlock() {
        var workload = new ContingencyWorkload(3_549);
        workload.run();

        assertThat(Promises.checkHistory(workload.federation, UnaryOperator.identity())
                        .violations())
                .isEmpty();
    }

    private static void checkSeeds(LongFunction<ContingencyWorkload> createWorkload) {
        Set<Object> observed = ConcurrentHashMap.newKeySet();
        Seeds.checkAll(100, seed -> {
            ContingencyWorkload workload = createWorkload.apply(seed);
            workload.run();
            TestFederation federation = workload.federation;
            assertThat(Promises.checkHistory(federation, UnaryOperator.identity())
                            .violations())
                    .isEmpty();
            for (TestOrganization organization : federation.getOrganizations()) {
                Promises.checkNothingIsHeld(organization);
                organization.events.forEach(
                        event -> observed.add(event.getRound().getKindCase()));
                organization.notices.forEach(notice -> observed.add(notice.getCause()));
            }
            for (String roundId : workload.roundIds) {
                TestOrganization home = federation.getOwner(roundId);
                Promises.checkReplay(federation, home, roundId);
                Round round =
                        home.query(queries -> queries.getRound(roundId, "", 100).toProto());
                assertThat(round.getSettled()).isTrue();
                assertThat(round.getAvailableStandbyKw()).isZero();
                assertThat(round.getStandDownUnconfirmedList()).isEmpty();
            }
            Promises.checkTimersEnd(federation);
        });
        assertThat(observed)
                .contains(
                        RoundEvent.KindCase.STANDBY_CALLED,
                        RoundEvent.KindCase.STANDBY_RELEASED,
                        RoundEvent.KindCase.ACKNOWLEDGEMENT_OVERDUE,
                        RoundEvent.KindCase.ACKNOWLEDGEMENT_TIMED_OUT,
                        DECLINE_CAUSE_STAND_DOWN,
                        DECLINE_CAUSE_UNACKNOWLEDGED);
    }

    @Test
    void survivesFaultyPeers() {
        Seeds.checkAll(30, seed -> {
            var workload = new ContingencyWorkload(seed);
            var mutator = new MessageMutator(seed);
            workload.federation.corruptBatches(batch ->
                    workload.federation.getTimeMillis() < DEADLINE + 10_000 ? batch : mutator.mutateBatch(batch));
            assertThatCode(workload::run).doesNotThrowAnyException();
        });
    }
}
