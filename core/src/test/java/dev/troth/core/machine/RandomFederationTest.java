package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.round.RoundReplay;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.LockState;
import dev.troth.proto.RoundEvent;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Set {@code -Dtroth.core.seeds} for a longer run. Every run also compares each block with a restarted machine. */
class RandomFederationTest {
    private static final int DEFAULT_SEED_COUNT = 150;
    private static final int SEED_COUNT = Math.max(DEFAULT_SEED_COUNT, Integer.getInteger("troth.core.seeds", 0));

    @Test
    void keepsThePromisesAndDecidesEveryRoundAfterHealing() {
        checkSeeds(0x7504BF1EL, seed -> {
            RandomWorkload workload = new RandomWorkload(seed);
            workload.run();
            workload.federation.getOrganizations().forEach(Promises::checkCapacity);
            return workload.federation;
        });
    }

    @Test
    void keepsThePromisesAcrossEnergyPeriodsAndAtTheLimits() {
        checkSeeds(0xA04D3868L, seed -> {
            IrregularWorkload workload = new IrregularWorkload(seed);
            workload.run();
            return workload.federation;
        });
    }

    @Test
    void neverThrowsOrOvercommitsWhenPeersAreFaulty() {
        int invalidCount = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            RandomWorkload workload = new RandomWorkload(seed);
            workload.federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
            try {
                workload.run();
                workload.federation.getOrganizations().forEach(Promises::checkCapacity);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed=" + seed, e);
            }
            for (TestOrganization organization : workload.federation.getOrganizations()) {
                invalidCount += organization.listInvalidMessageReasons().size();
            }
        }
        assertThat(invalidCount).isGreaterThan(SEED_COUNT);
    }

    @Test
    void replayRejectsALogWithoutItsVotes() {
        RandomWorkload workload = new RandomWorkload(0);
        workload.run();
        TestFederation federation = workload.federation;
        String roundId = federation.getOrganizations().stream()
                .flatMap(organization -> organization.events.stream())
                .filter(event -> event.getRound().hasVotesReceived())
                .findFirst()
                .orElseThrow()
                .getActorId();
        TestOrganization home = federation.getOwner(roundId);
        List<Event> altered = home.listRoundEvents(roundId).stream()
                .filter(event -> !event.getRound().hasVotesReceived())
                .toList();

        assertThatThrownBy(() -> RoundReplay.replay(
                        roundId,
                        altered,
                        home.rulesByHeight::get,
                        location -> federation
                                .getOrganization(location.getSender())
                                .sent
                                .get(home.id)
                                .get((int) location.getSequence())))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("does not re-execute");
    }

    /** {@code releasedChecksum} covers the events that rules version 1 logs for the first seeds. */
    private static void checkSeeds(long releasedChecksum, LongFunction<TestFederation> runSeed) {
        CRC32C checksum = new CRC32C();
        Set<Object> observed = new HashSet<>();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            TestFederation federation;
            try {
                federation = runSeed.apply(seed);
                Promises.checkAll(federation);
            } catch (AssertionError | RuntimeException | VerificationException e) {
                throw new AssertionError("seed=" + seed, e);
            }
            if (seed < DEFAULT_SEED_COUNT) {
                federation
                        .getOrganizations()
                        .forEach(organization ->
                                organization.events.forEach(event -> checksum.update(event.toByteArray())));
            }
            federation
                    .getOrganizations()
                    .forEach(organization -> organization.events.forEach(event -> observed.addAll(List.of(
                            event.getRound().getKindCase(),
                            event.getRound().getDecided().getSummary().getAbortReason(),
                            event.getEscrow().getKindCase(),
                            event.getEscrow().getLockChanged().getState(),
                            event.getEscrow().getResolved().getDisposition()))));
        }
        assertThat(observed)
                .as("the workload reaches every kind of event")
                .containsAll(EnumSet.range(RoundEvent.KindCase.OPENED, RoundEvent.KindCase.PRECOMMITTED))
                .containsAll(EnumSet.range(EscrowEvent.KindCase.RESOURCE_PUT, EscrowEvent.KindCase.EFFECT_RESPONDED))
                .containsAll(EnumSet.complementOf(EnumSet.of(AbortReason.UNRECOGNIZED)))
                .containsAll(EnumSet.complementOf(EnumSet.of(LockState.UNRECOGNIZED)))
                .containsAll(EnumSet.complementOf(EnumSet.of(
                        Disposition.UNRECOGNIZED,
                        Disposition.DISPOSITION_DECLINED,
                        Disposition.DISPOSITION_STANDBY,
                        Disposition.DISPOSITION_ABANDONED)));
        assertThat(checksum.getValue())
                .as("checksum of the events; other events for the same blocks need a new rules version")
                .isEqualTo(releasedChecksum);
    }
}
