package dev.troth.core.machine;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectReport;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Offer;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the random workloads from each rules version, with organizations that upgrade at different heights or never. Set
 * {@code -Dtroth.core.seeds} for a longer run, and {@code -Dtroth.core.seed} to repeat one seed.
 */
class RandomVersion2Test {
    private static final int SEED_COUNT = Math.max(150, Integer.getInteger("troth.core.seeds", 0));

    @ParameterizedTest
    @EnumSource
    void keepsThePromisesUnderContention(Rules initialRules) {
        checkSeeds(seed -> {
            RandomWorkload workload = new RandomWorkload(seed, initialRules);
            runWithUpgrades(seed, workload.federation, workload::run);
            workload.federation.getOrganizations().forEach(Promises::checkCapacity);
            return workload.federation;
        });
    }

    @ParameterizedTest
    @EnumSource
    void keepsThePromisesAcrossEnergyPeriodsAndAtTheLimits(Rules initialRules) {
        checkSeeds(seed -> {
            IrregularWorkload workload = new IrregularWorkload(seed, initialRules);
            return runWithUpgrades(seed, workload.federation, workload::run);
        });
    }

    @ParameterizedTest
    @EnumSource
    void keepsThePromisesWhenPlantsFailToDeliver(Rules initialRules) {
        // Version 3 refuses most pledges to this workload's short windows, so its rare events need more seeds.
        Set<Object> observed = checkSeeds(3 * SEED_COUNT, seed -> {
            DisruptedWorkload workload = new DisruptedWorkload(seed, initialRules);
            return runWithUpgrades(seed, workload.federation, workload::run);
        });

        // ContingencyWorkload reaches standby, stand-downs, claims and delivery reports. RandomRetirementTest reaches
        // abandonment, and AcknowledgementExpiryTest an expiry.
        if (initialRules != Rules.VERSION_1) {
            Set<Object> covered = new HashSet<>(observed);
            if (initialRules.has(Feature.POOLED_GRANTS)) {
                // Only a GrantRequests leads to these, and such a federation has pools instead.
                List<Object> claimKinds = List.of(
                        ParticipationEvent.KindCase.CLOSING_OBSERVED,
                        EscrowEvent.KindCase.GRANT_REQUESTED,
                        EscrowEvent.KindCase.GRANT_REPORTED,
                        EscrowEvent.KindCase.GRANT_ENDED);
                assertThat(observed).doesNotContainAnyElementsOf(claimKinds);
                covered.addAll(claimKinds);
            }
            assertThat(covered)
                    .as("the workload reaches every kind of event")
                    .containsAll(listValuesExcept(
                            EscrowEvent.KindCase.RESOURCE_STATE,
                            EscrowEvent.KindCase.DELIVERY_REPORTED,
                            EscrowEvent.KindCase.EFFECT_CLAIMED,
                            EscrowEvent.KindCase.ACKNOWLEDGEMENT_EXPIRED,
                            EscrowEvent.KindCase.GRANT_RESTORED_KW,
                            EscrowEvent.KindCase.ABANDONED,
                            EscrowEvent.KindCase.PLEDGE_STATE,
                            EscrowEvent.KindCase.LOCK_CHANGED))
                    .contains(
                            RoundEvent.KindCase.ACTIVATION_APPLIED,
                            RoundEvent.KindCase.NOTICE_SENT,
                            RoundEvent.KindCase.READINESS_CHANGED)
                    .containsAll(listValuesExcept(
                            ParticipationEvent.KindCase.STATE,
                            ParticipationEvent.KindCase.STAND_DOWN_RECEIVED,
                            ParticipationEvent.KindCase.ABANDONED_BY,
                            ParticipationEvent.KindCase.LOSSES_RECEIVED,
                            ParticipationEvent.KindCase.LOSSES_REPORTED,
                            ParticipationEvent.KindCase.OUTCOME_REQUESTED_BY,
                            ParticipationEvent.KindCase.OUTCOME_FORWARDED,
                            ParticipationEvent.KindCase.OUTCOME_LEARNED,
                            ParticipationEvent.KindCase.PREPARE_ANSWERED,
                            ParticipationEvent.KindCase.CONFIRM_ANSWERED))
                    .containsAll(listValuesExcept(
                            Disposition.UNRECOGNIZED,
                            Disposition.DISPOSITION_STANDBY,
                            Disposition.DISPOSITION_ABANDONED))
                    .containsAll(listValuesExcept(EffectResponse.UNRECOGNIZED))
                    .containsAll(listValuesExcept(NoticeReason.UNRECOGNIZED))
                    .contains(ABORT_REASON_EXPIRED)
                    .containsAll(listValuesExcept(DeclinePhase.PRECOMMITTED));
            if (!initialRules.has(Feature.GRANT_CLOSING)) {
                assertThat(observed)
                        .as("the workload reaches every event of closing with locks")
                        .containsAll(EnumSet.range(
                                RoundEvent.KindCase.CONFIRMATION_REQUESTED, RoundEvent.KindCase.ASKED_EARLY))
                        .contains(EscrowEvent.KindCase.LOCK_CHANGED, DeclinePhase.PRECOMMITTED)
                        .contains(
                                ParticipationEvent.KindCase.PREPARE_ANSWERED,
                                ParticipationEvent.KindCase.CONFIRM_ANSWERED)
                        // From version 3 on, an early request answers IDLE in place of TAKEN.
                        .containsAll(
                                initialRules == Rules.VERSION_2
                                        ? EnumSet.allOf(EarlyChange.class)
                                        : listValuesExcept(EarlyChange.TAKEN));
            }
        } else {
            assertThat(observed)
                    .contains(
                            EscrowEvent.KindCase.RESOURCE_STATE,
                            EscrowEvent.KindCase.PLEDGE_STATE,
                            ParticipationEvent.KindCase.STATE,
                            RoundEvent.KindCase.NOTICE_SENT);
        }
    }

    @ParameterizedTest
    @EnumSource(from = "VERSION_3")
    void neverThrowsWhenPeersAreFaulty(Rules rules) {
        Seeds.checkAll(SEED_COUNT, seed -> {
            RandomWorkload contended = new RandomWorkload(seed, rules);
            DisruptedWorkload disrupted = new DisruptedWorkload(seed, rules);
            contended.federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
            disrupted.federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
            contended.run();
            contended.federation.getOrganizations().forEach(Promises::checkCapacity);
            disrupted.run();
        });
    }

    @Test
    void version1FailsTheMission() {
        List<String> details = new ArrayList<>();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            DisruptedWorkload workload = new DisruptedWorkload(seed, Rules.VERSION_1);
            workload.run();
            CheckReport report = Promises.checkHistory(workload.federation, HistoryChecker::withMissionInVersion1);
            assertThat(report.violations())
                    .as("seed=%d", seed)
                    .allMatch(violation -> violation.check() == Check.MISSION);
            report.violations().forEach(violation -> details.add(violation.detail()));
        }

        assertThat(details)
                .anyMatch(detail -> detail.endsWith("its condition rests on a pledge that was silent"))
                .anyMatch(detail -> detail.endsWith("its condition rests on a pledge that will not be delivered"))
                .anyMatch(detail -> detail.contains("the target of") && detail.endsWith("was silent"))
                .anyMatch(detail -> detail.contains("the target of") && detail.endsWith("will not be delivered"));
    }

    /** How far a round had come at its home when a decline arrived. */
    private enum DeclinePhase {
        CLOSING,
        PRECOMMITTED,
        DECIDED,
        DEFERRED,
        SETTLED
    }

    /** What happened to a shared pledge between its early request and its round's deadline. */
    private enum EarlyChange {
        WITHDRAWN,
        REPLACED,
        DECLINED,
        RECALLED,
        TAKEN,
        IDLE,
        CANCELLED
    }

    private static TestFederation runWithUpgrades(long seed, TestFederation federation, Runnable workload) {
        // Otherwise few rounds would close with locks.
        federation.scheduleUpgrades(seed, seed % 2 == 0 ? Rules.VERSION_3 : Rules.NEWEST);
        workload.run();
        return federation;
    }

    /** Returns the kinds of events that the seeds reached. */
    private static Set<Object> checkSeeds(LongFunction<TestFederation> runSeed) {
        return checkSeeds(SEED_COUNT, runSeed);
    }

    private static Set<Object> checkSeeds(int seedCount, LongFunction<TestFederation> runSeed) {
        Set<Object> observed = ConcurrentHashMap.newKeySet();
        Seeds.checkAll(seedCount, seed -> {
            TestFederation federation = runSeed.apply(seed);
            Promises.checkAll(federation);
            federation.getOrganizations().forEach(organization -> {
                observeEvents(organization.events, observed);
                observeEarlyChanges(organization.events, observed);
            });
            if (seed % 5 == 0) {
                Promises.checkTimersEnd(federation);
            }
        });
        return observed;
    }

    private static void observeEvents(List<Event> events, Set<Object> observed) {
        Map<String, DeclinePhase> phasesByRound = new HashMap<>();
        Map<String, List<DispositionDetail>> detailsByRound = new HashMap<>();
        for (Event event : events) {
            RoundEvent round = event.getRound();
            EscrowEvent escrow = event.getEscrow();
            observed.addAll(List.of(
                    round.getKindCase(),
                    round.getDecided().getSummary().getAbortReason(),
                    event.getParticipation().getKindCase(),
                    escrow.getKindCase(),
                    escrow.getResolved().getDisposition(),
                    escrow.getEffectResponded().getResponse(),
                    escrow.getNoticeIssued().getReason()));
            String roundId = event.getActorId();
            switch (round.getKindCase()) {
                case ATTEMPT_STARTED -> phasesByRound.put(roundId, DeclinePhase.CLOSING);
                case PRECOMMITTED -> phasesByRound.put(roundId, DeclinePhase.PRECOMMITTED);
                case DECIDED -> {
                    phasesByRound.put(roundId, DeclinePhase.DECIDED);
                    detailsByRound.put(
                            roundId, round.getDecided().getDispositions().getDetailsList());
                }
                case ACTIVATED -> detailsByRound.remove(roundId);
                case SETTLED -> phasesByRound.put(roundId, DeclinePhase.SETTLED);
                default -> {}
            }
            EffectReport report = round.getEffectReported();
            if (report.getResponse() == EFFECT_RESPONSE_DECLINED && phasesByRound.containsKey(roundId)) {
                boolean deferred = detailsByRound.getOrDefault(roundId, List.of()).stream()
                        .anyMatch(detail -> detail.getDeferred() && detail.getNumber() == report.getNumber());
                observed.add(deferred ? DeclinePhase.DEFERRED : phasesByRound.get(roundId));
            }
        }
    }

    private static void observeEarlyChanges(List<Event> events, Set<Object> observed) {
        Map<String, Set<Integer>> askedNumbersByRound = new HashMap<>();
        Map<String, Integer> numbersByPledge = new HashMap<>();
        for (Event event : Promises.filter(events, Event::hasRound)) {
            RoundEvent round = event.getRound();
            Set<Integer> asked = askedNumbersByRound.computeIfAbsent(event.getActorId(), _ -> new HashSet<>());
            asked.addAll(round.getAskedEarly().getNumbersList());
            Offer offer = round.getOfferAnswered().getOffer();
            if (round.getOfferAnswered().hasNumber()) {
                numbersByPledge.put(
                        Identifiers.join(round.getCause().getSender(), offer.getName()),
                        round.getOfferAnswered().getNumber());
            }
            Map.of(
                            EarlyChange.WITHDRAWN,
                            asked.contains(round.getWithdrawAnswered().getNumber()),
                            EarlyChange.REPLACED,
                            asked.contains(numbersByPledge.get(offer.getTerms().getReplaces())),
                            EarlyChange.DECLINED,
                            asked.contains(round.getEffectReported().getNumber()),
                            EarlyChange.RECALLED,
                            !asked.isEmpty() && round.hasLocksReleased(),
                            EarlyChange.TAKEN,
                            !asked.isEmpty() && round.getVotesReceived().getTakenCount() > 0,
                            EarlyChange.IDLE,
                            !asked.isEmpty() && round.getVotesReceived().getIdleCount() > 0,
                            EarlyChange.CANCELLED,
                            !asked.isEmpty() && round.hasDecided())
                    .forEach((change, occurred) -> {
                        if (occurred) {
                            observed.add(change);
                        }
                    });
            if (round.hasAttemptStarted() || round.hasDecided()) {
                asked.clear();
            }
        }
    }

    @SafeVarargs
    private static <E extends Enum<E>> Set<E> listValuesExcept(E first, E... others) {
        Set<E> values = EnumSet.complementOf(EnumSet.of(first));
        for (E other : others) {
            values.remove(other);
        }
        return values;
    }
}
