package dev.troth.core.machine;

import static dev.troth.core.machine.Promises.filter;
import static dev.troth.core.machine.Promises.getOverlapMillis;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.round.RoundReplay;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Effect;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Checks the promises against the event logs of a federation, with a brute-force oracle for conditions and capacity. */
final class Promises {
    private record Commitment(String pledgeName, Window window, long kw) {}

    private Promises() {}

    /** {@link TestFederation#isQuiescent} ignores probes. This runs past every window, where they must have ended too. */
    static void checkTimersEnd(TestFederation federation) {
        long lastEndMillis = federation.getOrganizations().stream()
                .flatMap(organization -> organization.events.stream())
                .map(event -> event.getRound().getOpened().getTerms())
                .mapToLong(terms -> terms.getWindow().getEndMillis())
                .reduce(federation.getTimeMillis(), Math::max);
        federation.runUntil(lastEndMillis + Requests.HOUR);
        for (TestOrganization organization : federation.getOrganizations()) {
            assertThat(organization.getNextTimerMillis())
                    .as("the next timer of %s", organization.id)
                    .isEqualTo(Long.MAX_VALUE);
        }
    }

    /** Requires a federation of correct organizations in which every partition has healed. */
    static void checkAll(TestFederation federation) throws VerificationException {
        assertThat(federation.isQuiescent()).as("quiescent").isTrue();
        federation.getOrganizations().forEach(home -> ClosingOracle.checkRounds(federation, home));
        assertThat(checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
        for (TestOrganization organization : federation.getOrganizations()) {
            assertThat(organization.listInvalidMessageReasons()).isEmpty();
            EscrowOracle.checkResources(organization);
            checkNothingIsHeld(organization);
            for (Event event : organization.events) {
                if (event.getRound().hasOpened()) {
                    checkRound(federation, organization, event.getActorId());
                    checkReplay(federation, organization, event.getActorId());
                }
            }
        }
    }

    /** Runs the history checker over the logs, the feeds, and each organization's final view of each round. */
    static CheckReport checkHistory(TestFederation federation, UnaryOperator<HistoryChecker> configure) {
        Federation.Builder file = Federation.newBuilder();
        History history = new History();
        List<ReplicaLog> logs = new ArrayList<>();
        for (TestOrganization organization : federation.getOrganizations()) {
            file.addOrganizationsBuilder().setId(organization.id);
            logs.add(organization.blocks.getLog());
            history.record(organization.blocks.getFeed());
            for (Event event : filter(
                    organization.events, logged -> logged.getParticipation().hasAnnounced())) {
                Round round = organization.query(queries ->
                        queries.getRound(event.getActorId(), "", 1_000).toProto());
                history.record(new Observation.RoundRead(organization.id, round));
            }
        }
        HistoryChecker checker = new HistoryChecker(file.build())
                .withoutCertificates()
                .withFaultyOrganization(TestFederation.SCRIPTED)
                .withSettledBy(federation.getTimeMillis());
        return configure.apply(checker).check(history, logs);
    }

    /**
     * After each commitment, all of them fit. Declined ones are exempt only once the terms have changed. Requires that no
     * terms change after a window has begun.
     */
    static void checkCapacity(TestOrganization organization) {
        Map<String, Window> windowByRound = new HashMap<>();
        Map<String, Window> windowByPledge = new HashMap<>();
        Map<String, ResourceTerms> termsByResource = new HashMap<>();
        Map<String, List<Commitment>> commitmentsByResource = new HashMap<>();
        Set<String> declinedNames = new HashSet<>();
        for (Event event : organization.events) {
            EscrowEvent escrow = event.getEscrow();
            List<Commitment> commitments =
                    commitmentsByResource.computeIfAbsent(event.getActorId(), _ -> new ArrayList<>());
            if (escrow.hasResourcePut()) {
                termsByResource.put(event.getActorId(), escrow.getResourcePut().getTerms());
                commitments.removeIf(commitment -> declinedNames.contains(commitment.pledgeName()));
            } else if (escrow.getResolved().getCommittedKw() > 0 && !declinedNames.contains(escrow.getPledgeName())) {
                commitments.add(new Commitment(
                        escrow.getPledgeName(),
                        windowByPledge.get(escrow.getPledgeName()),
                        escrow.getResolved().getCommittedKw()));
            } else {
                if (event.getParticipation().hasAnnounced()) {
                    windowByRound.put(
                            event.getActorId(),
                            event.getParticipation().getAnnounced().getWindow());
                } else if (escrow.hasRecorded()) {
                    windowByPledge.put(escrow.getPledgeName(), windowByRound.get(escrow.getRoundId()));
                } else if (escrow.getEffectResponded().getResponse() == EFFECT_RESPONSE_DECLINED) {
                    declinedNames.add(escrow.getPledgeName());
                }
                continue;
            }
            checkFits(event.getActorId(), termsByResource.get(event.getActorId()), commitments);
        }
    }

    private static void checkFits(String resourceId, ResourceTerms terms, List<Commitment> commitments) {
        for (int hour = 0; hour < 6; hour++) {
            Window instant = Window.newBuilder()
                    .setStartMillis(START + hour * HOUR)
                    .setEndMillis(START + hour * HOUR + 1)
                    .build();
            assertThat(sumKwMillis(commitments, instant))
                    .as("kW committed of %s in hour %d", resourceId, hour)
                    .isLessThanOrEqualTo(getCapacityKw(terms, instant));
        }
        for (EnergyBudget budget : terms.getEnergyBudgetsList()) {
            assertThat(sumKwMillis(commitments, budget.getPeriod()))
                    .as("energy committed of %s", resourceId)
                    .isLessThanOrEqualTo(budget.getEnergyKwh() * HOUR);
        }
    }

    static void checkNothingIsHeld(TestOrganization organization) {
        for (Resource listed :
                organization.query(queries -> queries.listResources("", 100)).getResourcesList()) {
            Resource resource = organization.query(queries ->
                    queries.getResource(Identifiers.getName(listed.getId())).toProto());
            assertThat(resource.getHoldersList())
                    .as("holders of %s", resource.getId())
                    .allMatch(EscrowHolder::getCommitted);
            assertThat(resource.getEscrowList())
                    .allMatch(interval -> interval.getFirmKw() + interval.getLockedKw() + interval.getSharedKw() == 0);
        }
    }

    private static void checkRound(TestFederation federation, TestOrganization home, String roundId) {
        Round round = home.query(queries -> queries.getRound(roundId, "", 1_000).toProto());
        Rules rules = Rules.decode(round.getRulesVersion());
        assertThat(round.getSettled()).as("%s is settled", roundId).isTrue();
        assertThat(home.listRoundEvents(roundId))
                .filteredOn(event -> event.getRound().hasDecided())
                .hasSize(1);
        assertThat(home.listRoundEvents(roundId))
                .filteredOn(event -> event.getRound().getOfferAnswered().hasNumber())
                .allMatch(event -> event.getTimeMillis() < round.getTerms().getDeadlineMillis());
        List<String> audience =
                home.listRoundEvents(roundId).getFirst().getRound().getOpened().getAudienceList();
        for (TestOrganization organization :
                filter(List.copyOf(federation.getOrganizations()), member -> audience.contains(member.id))) {
            Round view = organization.query(
                    queries -> queries.getRound(roundId, "", 1_000).toProto());
            List<Pledge> own =
                    filter(round.getPledgesList(), pledge -> pledge.getId().startsWith(organization.id + ":"));
            assertThat(view.getStatus()).isEqualTo(round.getStatus());
            assertThat(view.getRemainingKw())
                    .as("remaining_kw of %s at %s", roundId, organization.id)
                    .isEqualTo(round.getRemainingKw());
            List<Pledge> ownView =
                    filter(view.getPledgesList(), pledge -> pledge.getId().startsWith(organization.id + ":"));
            assertThat(ownView)
                    .extracting(pledge -> omitOwnersFields(
                            replaceReportedExpiry(organization, omitUnannouncedLoss(organization, pledge, own), rules),
                            rules))
                    .isEqualTo(own.stream()
                            .map(pledge -> omitOwnersFields(pledge, rules))
                            .toList());
            assertThat(organization.listEffects())
                    .filteredOn(effect -> effect.getRoundId().equals(roundId))
                    .extracting(Effect::getId, Effect::getKw)
                    .containsExactlyInAnyOrderElementsOf(filter(own, pledge -> isIssued(organization, pledge)).stream()
                            .map(pledge -> tuple(pledge.getId(), pledge.getCommittedKw()))
                            .toList());
        }
        new DecisionOracle(federation, round).checkDecision();
    }

    /** The history checker tests that only a cancelled effect is not issued. */
    private static boolean isIssued(TestOrganization owner, Pledge pledge) {
        return isCommitted(pledge)
                && owner.query(queries -> queries.getPledge(Identifiers.getName(pledge.getId()))
                                .toProto())
                        .getEffectIssued();
    }

    /** Returns {@code pledge} as declined if its owner must have reported its expiry as a decline. */
    private static Pledge replaceReportedExpiry(TestOrganization owner, Pledge pledge, Rules rules) {
        boolean isReported = pledge.getEffectResponse() == EFFECT_RESPONSE_EXPIRED
                && !rules.has(Feature.ANNOUNCED_DECLINES)
                && owner.events.stream()
                        .anyMatch(event -> event.getEscrow().hasEffectResponded()
                                && event.getEscrow().getPledgeName().equals(Identifiers.getName(pledge.getId()))
                                && owner.rulesByHeight.get(event.getHeight()).has(Feature.REPORTED_EXPIRY));
        return isReported
                ? pledge.toBuilder().setEffectResponse(EFFECT_RESPONSE_DECLINED).build()
                : pledge;
    }

    /** A Notice omits a pledge that was declined after its owner had found the loss. The history checker tests that loss. */
    private static Pledge omitUnannouncedLoss(TestOrganization owner, Pledge pledge, List<Pledge> homeView) {
        boolean isAnnounced =
                homeView.stream().anyMatch(other -> other.getId().equals(pledge.getId()) && other.getConditionLost());
        boolean isNotified = owner.notices.stream()
                .anyMatch(notice -> notice.getEffectId().equals(pledge.getId())
                        && notice.getReason() == NoticeReason.NOTICE_REASON_CONDITION_LOST);
        return pledge.getEffectResponse() == EFFECT_RESPONSE_DECLINED && isNotified && !isAnnounced
                ? pledge.toBuilder().clearConditionLost().build()
                : pledge;
    }

    private static Pledge omitOwnersFields(Pledge pledge, Rules rules) {
        // Version 1 has no report of an expiry, and version 2 none for a withdrawn pledge.
        boolean hasNoReport = pledge.getEffectResponse() == EFFECT_RESPONSE_EXPIRED
                ? !rules.has(Feature.ANNOUNCED_DECLINES)
                : pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_WITHDRAWN
                        && !rules.has(Feature.DECLINES_BEHIND_CHANGES);
        // At the home, a replacement inherits the reason of the pledge that it replaces.
        boolean hasOwnReason = !rules.has(Feature.CONTINGENCIES)
                || !pledge.getTerms().getReplaces().isEmpty();
        return pledge.toBuilder()
                .setDeclineReason(hasOwnReason ? "" : pledge.getDeclineReason())
                .setEffectResponse(hasNoReport ? EFFECT_RESPONSE_UNSPECIFIED : pledge.getEffectResponse())
                .clearWithdrawalRefusal()
                .clearEffectIssued()
                .clearLate()
                .clearInstance()
                .clearAcknowledgementExpired()
                .build();
    }

    static void checkReplay(TestFederation federation, TestOrganization home, String roundId)
            throws VerificationException {
        List<RoundReplay.SentMessage> replayed = RoundReplay.replay(
                roundId,
                home.listRoundEvents(roundId),
                home.rulesByHeight::get,
                location -> federation
                        .getOrganization(location.getSender())
                        .sent
                        .get(home.id)
                        .get((int) location.getSequence()));
        home.sent.forEach((receiver, stream) -> assertThat(
                        filter(replayed, message -> message.receiver().equals(receiver)))
                .extracting(RoundReplay.SentMessage::message)
                .isEqualTo(filter(
                        stream,
                        message -> message.getRoundName().equals(Identifiers.getName(roundId))
                                && !InputPreparer.isAddressedToHome(message))));
    }

    static long getCapacityKw(ResourceTerms terms, Window instant) {
        return terms.getScheduleList().stream()
                .filter(step -> getOverlapMillis(step.getWindow(), instant) > 0)
                .mapToLong(CapacityStep::getCapacityKw)
                .findFirst()
                .orElse(terms.getCapacityKw());
    }

    static boolean isCommitted(Pledge pledge) {
        return pledge.getDisposition() == DISPOSITION_COMMITTED;
    }

    private static long sumKwMillis(List<Commitment> commitments, Window period) {
        return commitments.stream()
                .mapToLong(commitment -> commitment.kw() * getOverlapMillis(commitment.window(), period))
                .sum();
    }

    static long getOverlapMillis(Window first, Window second) {
        return Math.max(
                0,
                Math.min(first.getEndMillis(), second.getEndMillis())
                        - Math.max(first.getStartMillis(), second.getStartMillis()));
    }

    static <T> List<T> filter(List<T> elements, Predicate<T> predicate) {
        return elements.stream().filter(predicate).toList();
    }
}
