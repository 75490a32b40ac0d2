package dev.troth.checker;

import static dev.troth.checker.Check.ACKNOWLEDGED_IS_COUNTED;
import static dev.troth.checker.Check.DISPOSITIONS;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.EXPIRY;
import static dev.troth.checker.Check.ONE_OUTCOME;
import static dev.troth.checker.Check.RULES_VERSION;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.AppliedHasher;
import dev.troth.proto.Activate;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.EffectReport;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.OwnerConditionInputs;
import dev.troth.proto.ParticipantRetired;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundOpened;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Vote;
import dev.troth.proto.Votes;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows one round's log at its home, and checks each event against those before it. */
final class RoundModel implements ReachabilityScan.Round {

    static final long MAX_DELIVERY_MARGIN_MILLIS = 5_000;
    private static final long ACTIVATION_MARGIN_MILLIS = 1_500;
    private static final long MAX_WAIT_MARGIN_MILLIS = 2_000;

    final String id;
    final String homeId;
    final RoundTerms terms;
    final RulesVersion version;
    final List<String> audience;
    /** In number order. */
    final List<HomePledge> pledges = new ArrayList<>();
    /** The organizations that have answered Applied. */
    final Set<String> appliedBy = new HashSet<>();

    /** The owners that the home has retired. */
    final Set<String> retiredIds = new HashSet<>(0);
    /** The organizations whose Outcome has condition inputs. */
    Set<String> conditionInputReceivers = Set.of();

    @Nullable
    OutcomeSummary outcome;

    /** Of the block that holds the current event. */
    RulesVersion blockVersion;

    long graceStartMillis;
    boolean graceElapsed;
    boolean settled;

    boolean precommitted;

    /** The total of the pledges that are not withdrawn. */
    long pledgedKw;

    final EarlyRequestModel earlyRequests;
    final ContingencyModel contingencies;
    /** Only with intervals or zone limits. */
    final @Nullable DayModel day;

    /** Only in versions 2 and 3. */
    final @Nullable ConfirmationModel confirmations;

    // The next two fields are null before version 4.
    final @Nullable ClosingModel closing;
    final @Nullable WarningModel warnings;

    // The next two fields are null in version 1.
    final @Nullable SettlementModel settlement;
    final @Nullable RoundHashChain hashes;

    final List<DependencyChecker.Release> releasesDuringSilence = new ArrayList<>(0);

    private final Violations violations;

    final HomeModel home;

    /** Serialized, because offers are most of a round's memory and a decline may need them at any later time. */
    private final List<ByteString> offers = new ArrayList<>();

    /** Empty unless only releases and requests followed {@code parked}. An attempt that starts now keeps these votes. */
    private List<HomePledge> readyAtParking = List.of();

    private Map<String, Integer> indexesById = new HashMap<>();
    private @Nullable RoundSolver solver;

    private long noticeDeadlineMillis = Long.MAX_VALUE;
    private boolean isFinal;

    RoundModel(String id, RoundOpened opened, HomeModel home, Violations violations) {
        this.id = id;
        this.homeId = Identifiers.getOrganizationId(id);
        this.terms = opened.getTerms();
        this.audience = opened.getAudienceList();
        this.version = RulesVersion.decode(opened.getRulesVersion());
        this.blockVersion = version;
        this.home = home;
        this.violations = violations;
        this.earlyRequests = new EarlyRequestModel(this, violations);
        this.contingencies = new ContingencyModel(this, violations);
        this.day = Terms.needsSolver(terms) ? new DayModel(this, violations) : null;
        boolean version2 = version.includesVersion2();
        this.closing = version.includesVersion4() ? new ClosingModel(this, home, violations) : null;
        this.warnings = version.includesVersion4() ? new WarningModel(this, violations) : null;
        this.confirmations = version2 && closing == null ? new ConfirmationModel(this, violations) : null;
        this.settlement = version2 ? new SettlementModel(this, violations) : null;
        this.hashes = version2 ? new RoundHashChain(id, terms, violations) : null;
    }

    /** A call can have committed a standby pledge since the outcome that the hash covers. */
    private void checkPledgesHash(String ownerId, ByteString statedHash) {
        AppliedHasher hasher = new AppliedHasher();
        for (HomePledge pledge : pledges) {
            if (pledge.organizationId.equals(ownerId)) {
                hasher.addPledge(pledge.number, pledge.isCommitted() ? pledge.committedKw : 0, pledge.retained);
            }
        }
        if (!hasher.finish().equals(statedHash)) {
            violations.add(
                    Check.CERTIFIED_TERMS, "round %s took an Applied of %s with another pledges_hash", id, ownerId);
        }
    }

    @Override
    public String getRoundId() {
        return id;
    }

    @Override
    public Window getWindow() {
        return terms.getWindow();
    }

    @Override
    public boolean countsAsReachable(String ownerId) {
        return warnings != null && !warnings.unreachableIds.contains(ownerId);
    }

    @Override
    public boolean isFinal() {
        return isFinal;
    }

    void markFinal() {
        isFinal = true;
    }

    /** Takes every event, {@code opened} included. {@code sender} is the organization whose message caused it, if any. */
    void apply(RoundEvent event, String sender, long timeMillis) {
        if (event.hasParticipantRetired()) {
            applyRetirement(event.getParticipantRetired(), timeMillis);
        }
        for (int number : event.getEffectsAcknowledged().getNumbersList()) {
            applyReport(number, EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED, sender, timeMillis);
        }
        applyEvent(event, sender, timeMillis);
        if (hashes != null) {
            hashes.apply(event, timeMillis);
        }
    }

    /** Each pledge without an acknowledgement counts as declined, unless its effect was issued and the window has ended. */
    private void applyRetirement(ParticipantRetired retirement, long timeMillis) {
        String ownerId = retirement.getOrganizationId();
        retiredIds.add(ownerId);
        Set<Integer> declinedNumbers = Set.copyOf(retirement.getDeclinedNumbersList());
        for (HomePledge pledge : pledges) {
            boolean isDeclinable = pledge.organizationId.equals(ownerId) && !pledge.responded;
            boolean isUnapplied =
                    outcome == null ? !pledge.withdrawn : pledge.isCommitted() && !appliedBy.contains(ownerId);
            if (declinedNumbers.contains(pledge.number)
                    ? !isDeclinable
                    : isDeclinable && isUnapplied && !pledge.cancelled) {
                violations.add(Check.RETIREMENT, "retiring %s declined the wrong pledges of %s", ownerId, id);
            }
        }
        for (int number : retirement.getDeclinedNumbersList()) {
            applyReport(number, EffectResponse.EFFECT_RESPONSE_DECLINED, ownerId, timeMillis);
            HomePledge pledge = findPledge(number);
            if (settlement == null && outcome == null && pledge != null) {
                new SettlementModel(this, violations).cancelPledge(pledge);
            }
        }
    }

    /** Applies one pledge's part of an event that lists several. */
    private void applyReport(int number, EffectResponse response, String ownerId, long timeMillis) {
        EffectReport report = EffectReport.newBuilder()
                .setNumber(number)
                .setResponse(response)
                .build();
        applyEvent(RoundEvent.newBuilder().setEffectReported(report).build(), ownerId, timeMillis);
    }

    private void applyEvent(RoundEvent event, String sender, long timeMillis) {
        earlyRequests.apply(event, timeMillis);
        if (!version.allows(event.getKindCase())) {
            violations.add(RULES_VERSION, "version %d round %s logged %s", version.number(), id, event.getKindCase());
        }
        if (closing != null) {
            closing.readEvidence(event);
        }
        List<HomePledge> unreleased = readyAtParking;
        readyAtParking = event.hasLocksReleased() || event.hasVotesRequested()
                ? removeReleased(unreleased, Set.copyOf(event.getLocksReleased().getNumbersList()))
                : List.of();
        switch (event.getKindCase()) {
            case OFFER_ANSWERED -> applyOfferAnswered(event.getOfferAnswered(), sender, timeMillis);
            case WITHDRAW_ANSWERED -> {
                if (!event.getWithdrawAnswered().hasRefusal()) {
                    applyWithdrawal(event.getWithdrawAnswered().getNumber(), timeMillis);
                }
            }
            case ASKED_EARLY -> setVotes(event.getAskedEarly().getNumbersList(), Vote.VOTE_ASKED);
            case VOTES_REQUESTED ->
                applyVotesRequested(event.getVotesRequested().getNumbersList());
            case VOTES_RECEIVED -> applyVotes(event.getVotesReceived());
            case LOCKS_RELEASED ->
                setVotes(
                        event.getLocksReleased().getNumbersList(),
                        event.getLocksReleased().getRequeue() ? Vote.VOTE_ASKED : Vote.VOTE_IDLE);
            case PARKED -> {
                readyAtParking = pledges.stream()
                        .filter(pledge -> pledge.vote == Vote.VOTE_READY)
                        .toList();
                readyAtParking.forEach(pledge -> pledge.vote = Vote.VOTE_IDLE);
            }
            case ATTEMPT_STARTED -> {
                unreleased.forEach(pledge -> pledge.vote = Vote.VOTE_READY);
                graceStartMillis = timeMillis;
                graceElapsed = false;
            }
            case GRACE_ELAPSED -> graceElapsed = timeMillis >= graceStartMillis + Terms.getGraceMillis(terms);
            case GRACE_RESTARTED -> graceStartMillis = event.getGraceRestarted().getStartMillis();
            case PRECOMMITTED -> applyPrecommit(timeMillis);
            case DECIDED -> applyDecision(event.getDecided(), timeMillis);
            case APPLIED -> {
                if (version.includesVersion6()) {
                    checkPledgesHash(sender, event.getApplied().getPledgesHash());
                }
                if (!appliedBy.add(sender)) {
                    violations.add(EXACTLY_ONCE, "round %s logged Applied from %s twice", id, sender);
                }
            }
            case ACTIVATED -> applyActivation(event.getActivated(), timeMillis);
            case EFFECT_REPORTED -> {
                HomePledge pledge = findPledge(event.getEffectReported().getNumber());
                if (pledge != null) {
                    pledge.responded = true;
                    pledge.declineReported |=
                            Terms.isCancelling(event.getEffectReported().getResponse());
                }
            }
            case SETTLED -> settled = true;
            default -> {}
        }
        if (day != null) {
            day.apply(event, timeMillis);
        }
        contingencies.apply(event, timeMillis);
        if (confirmations != null) {
            confirmations.apply(event, sender, timeMillis);
        }
        if (closing != null) {
            closing.apply(event, sender);
        }
        if (settlement != null) {
            settlement.apply(event, sender, timeMillis);
        }
        if (warnings != null) {
            warnings.apply(event, timeMillis);
        }
    }

    /** Call it after each block in which the round logged an event. */
    void endBlock() {
        if (settlement != null && settlement.isNoticeDue() && !contingencies.awaitsStandbyOwner(home)) {
            settlement.checkNoticeIsSent("ended a block");
        }
        releaseSolver();
    }

    boolean hasDelayedNotice() {
        return settlement != null && settlement.isNoticeDue();
    }

    /** Returns whether no condition may rest on {@code pledge}, because its acknowledgement expired or its owner is retired. */
    boolean isExcludedFromConditions(HomePledge pledge) {
        return warnings != null
                && blockVersion.includesVersion5()
                && pledge.isCommitted()
                && pledge.isLive()
                && (warnings.hasExpiredAcknowledgement(pledge) || retiredIds.contains(pledge.organizationId));
    }

    /** Returns whether a deferred effect that rests on an unsupportive one must still wait, because it would not expire. */
    boolean withholdsEffectsOnRetiredOwners(long timeMillis) {
        return version.includesVersion4()
                && blockVersion.includesVersion5()
                && timeMillis < terms.getWindow().getEndMillis() + getDeliveryMarginMillis();
    }

    /** Returns whether such an effect can keep the round from having settled by {@code timeMillis}. */
    boolean mayAwaitExpiry(long timeMillis) {
        return withholdsEffectsOnRetiredOwners(timeMillis)
                && pledges.stream().anyMatch(pledge -> pledge.isLive() && pledge.deferred && !pledge.activated)
                && pledges.stream()
                        .anyMatch(pledge -> isExcludedFromConditions(pledge)
                                || (pledge.isLive() && retiredIds.contains(pledge.organizationId)));
    }

    /** Call it after each block while {@link #hasDelayedNotice}. A backlog of timers may delay the round's evaluation. */
    void checkDelayedNotice() {
        if (settlement == null || !hasDelayedNotice() || contingencies.probesStandbyOwner(home)) {
            noticeDeadlineMillis = Long.MAX_VALUE;
        } else if (home.timeMillis > noticeDeadlineMillis) {
            settlement.checkNoticeIsSent("waited for no probe");
        } else {
            noticeDeadlineMillis = Math.min(noticeDeadlineMillis, home.timeMillis + ProbeModel.TOLERANCE_MILLIS);
        }
        releaseSolver();
    }

    void releaseSolver() {
        solver = null;
    }

    long sumOfferBytes() {
        return offers.stream().mapToLong(ByteString::size).sum();
    }

    synchronized RoundSolver getSolver() {
        if (solver == null || solver.offers.size() != offers.size()) {
            solver = new RoundSolver(
                    this,
                    offers.stream()
                            .map(bytes -> Protobufs.parseTrusted(Offer.parser(), bytes, "offer"))
                            .toList());
        }
        return solver;
    }

    boolean isTooLateToFinalize(long timeMillis) {
        return hasExpired(timeMillis)
                || (blockVersion.includesVersion3()
                        && (!precommitted || isTooLateToDefer(timeMillis))
                        && timeMillis >= terms.getWindow().getEndMillis() - getDeliveryMarginMillis());
    }

    /** From one margin after the window's end, every effect expires, deferred or not. */
    boolean isTooLateToDefer(long timeMillis) {
        long remainingMillis = terms.getWindow().getEndMillis() - timeMillis;
        return blockVersion.includesVersion3()
                && remainingMillis <= MAX_DELIVERY_MARGIN_MILLIS + ACTIVATION_MARGIN_MILLIS
                && remainingMillis > -MAX_DELIVERY_MARGIN_MILLIS
                && hasRemotePledge();
    }

    private boolean hasRemotePledge() {
        return pledges.stream().anyMatch(pledge -> !pledge.organizationId.equals(homeId));
    }

    boolean hasExpired(long timeMillis) {
        return (terms.getDecideByMillis() != 0 && timeMillis >= terms.getDecideByMillis())
                || ((version.includesVersion2() || blockVersion.includesVersion3())
                        && !precommitted
                        && timeMillis >= terms.getWindow().getEndMillis());
    }

    long getDeliveryMarginMillis() {
        long spanMillis = terms.getWindow().getEndMillis() - terms.getDeadlineMillis();
        if (!blockVersion.includesVersion3()) {
            return 0;
        }
        return hasRemotePledge() ? MAX_DELIVERY_MARGIN_MILLIS : Math.min(spanMillis / 2, MAX_DELIVERY_MARGIN_MILLIS);
    }

    /** Returns when a wait for answers that began at {@code startMillis} may end, if the round is not decided before. */
    long getWaitEndMillis(long startMillis, boolean isForSharedVote) {
        long graceEndMillis = startMillis + Terms.getGraceMillis(terms);
        if (!blockVersion.includesVersion3()) {
            return graceEndMillis;
        }
        long limitMillis = terms.getWindow().getEndMillis() - getDeliveryMarginMillis();
        if (!isForSharedVote && terms.getCapKw() != 0 && terms.getDecideByMillis() != 0) {
            limitMillis = Math.min(limitMillis, terms.getDecideByMillis());
        }
        long marginMillis = Math.clamp((limitMillis - startMillis) / 2, 0, MAX_WAIT_MARGIN_MILLIS);
        if (!isForSharedVote && terms.getCapKw() != 0 && confirmations != null) {
            marginMillis = Math.max(marginMillis, confirmations.estimateRefreshMillis());
        }
        return Math.min(graceEndMillis, limitMillis - marginMillis);
    }

    @Nullable
    HomePledge findPledge(int number) {
        return number >= 1 && number <= pledges.size() ? pledges.get(number - 1) : null;
    }

    private static List<HomePledge> removeReleased(List<HomePledge> ready, Set<Integer> releasedNumbers) {
        return ready.stream()
                .filter(pledge -> !releasedNumbers.contains(pledge.number))
                .toList();
    }

    private boolean isOpen(long timeMillis) {
        return outcome == null && timeMillis < terms.getDeadlineMillis();
    }

    private void applyOfferAnswered(OfferAnswered answer, String sender, long timeMillis) {
        Offer offer = answer.getOffer();
        String pledgeId = Identifiers.join(sender, offer.getName());
        if (answer.hasRefusal()) {
            ErrorCode code = answer.getRefusal().getCode();
            if (isOpen(timeMillis)
                    && (code == ErrorCode.ERROR_CODE_DEADLINE_PASSED || code == ErrorCode.ERROR_CODE_ROUND_DECIDED)) {
                violations.add(ACKNOWLEDGED_IS_COUNTED, "open round %s refused %s with %s", id, pledgeId, code);
            }
            return;
        }
        if (!isOpen(timeMillis)) {
            violations.add(ACKNOWLEDGED_IS_COUNTED, "closed round %s accepted %s at %d", id, pledgeId, timeMillis);
            return;
        }
        if (indexesById.putIfAbsent(pledgeId, pledges.size()) != null) {
            violations.add(EXACTLY_ONCE, "round %s accepted %s twice", id, pledgeId);
        }
        if (answer.getNumber() != pledges.size() + 1) {
            violations.add(
                    ACKNOWLEDGED_IS_COUNTED,
                    "round %s gave %s number %d, expected %d",
                    id,
                    pledgeId,
                    answer.getNumber(),
                    pledges.size() + 1);
        }
        offers.add(offer.toByteString());
        pledges.add(new HomePledge(sender, pledges.size() + 1, offer, terms.getProduct()));
        pledgedKw += pledges.getLast().countedKw;
        if (closing != null && pledges.getLast().shared) {
            closing.addSharedPledge(pledges.getLast(), offer.getTerms().getResource());
        }
        if (!offer.getTerms().getReplaces().isEmpty()) {
            int replacedNumber = indexesById.getOrDefault(offer.getTerms().getReplaces(), -1) + 1;
            applyWithdrawal(replacedNumber, timeMillis);
            HomePledge replaced = findPledge(replacedNumber);
            if (replaced != null) {
                replaced.successorNumber = pledges.size();
            }
        }
    }

    private void applyWithdrawal(int number, long timeMillis) {
        HomePledge pledge = findPledge(number);
        if (pledge == null || pledge.withdrawn) {
            violations.add(EXACTLY_ONCE, "round %s withdrew number %d, which is not a live pledge", id, number);
        } else if (isOpen(timeMillis)) {
            pledge.withdrawn = true;
            pledgedKw -= pledge.countedKw;
        } else {
            violations.add(ACKNOWLEDGED_IS_COUNTED, "closed round %s let %s withdraw", id, pledge.getId());
        }
    }

    private void applyVotesRequested(List<Integer> numbers) {
        Set<String> retriedResourceIds = new HashSet<>();
        for (int number : numbers) {
            HomePledge pledge = findPledge(number);
            if (pledge != null && pledge.vote == Vote.VOTE_TAKEN) {
                if (pledge.retried || pledge.attainableKw == 0) {
                    violations.add(DISPOSITIONS, "round %s asked %s again after a final TAKEN", id, pledge.getId());
                }
                pledge.retried = retriedResourceIds.add(
                        getSolver().offers.get(number - 1).getTerms().getResource());
            }
            setVotes(
                    List.of(number),
                    pledge != null && earlyRequests.isReadyUnasked(pledge) ? Vote.VOTE_READY : Vote.VOTE_ASKED);
        }
    }

    private void applyVotes(Votes votes) {
        setVotes(votes.getReadyList(), Vote.VOTE_READY);
        setVotes(votes.getBusyList(), Vote.VOTE_BUSY);
        setVotes(votes.getIdleList(), Vote.VOTE_IDLE);
        setVotes(votes.getTakenList().stream().map(TakenVote::getNumber).toList(), Vote.VOTE_TAKEN);
        for (TakenVote vote : votes.getTakenList()) {
            HomePledge pledge = findPledge(vote.getNumber());
            if (pledge != null) {
                pledge.attainableKw = vote.getAttainableKw();
            }
        }
    }

    private void setVotes(List<Integer> numbers, Vote vote) {
        for (int number : numbers) {
            HomePledge pledge = findPledge(number);
            if (pledge == null) {
                violations.add(DISPOSITIONS, "round %s logged a vote for unknown number %d", id, number);
            } else if (outcome == null && !pledge.cancelled) {
                pledge.vote = vote;
            }
        }
    }

    private void applyDecision(RoundDecided decision, long timeMillis) {
        if (outcome != null) {
            violations.add(ONE_OUTCOME, "round %s was decided twice", id);
            return;
        }
        outcome = decision.getSummary();
        conditionInputReceivers = decision.getConditionInputsList().stream()
                .map(OwnerConditionInputs::getOrganizationId)
                .collect(Collectors.toUnmodifiableSet());
        indexesById = Map.of();
        if (readDispositions(decision.getDispositions())) {
            if (day != null) {
                day.checkDecision(decision, timeMillis);
            } else {
                new OutcomeChecker(this, decision.getSearchLimited(), violations).checkDecision(decision, timeMillis);
            }
            recordRelease(
                    pledges.stream()
                            .filter(pledge -> pledge.isCommitted() && !pledge.deferred)
                            .toList(),
                    /* restsOnTarget= */ !precommitted,
                    timeMillis);
        }
    }

    private void applyPrecommit(long timeMillis) {
        if (isTooLateToFinalize(timeMillis)) {
            violations.add(EXPIRY, "round %s precommitted at %d, after it had expired", id, timeMillis);
        }
        if (!precommitted) {
            new SupportChecker(this, timeMillis, violations).checkCarryingIsConfirmed("precommitted");
        }
        precommitted = true;
    }

    /** Returns whether {@code dispositions} lists exactly the accepted pledges. */
    private boolean readDispositions(Dispositions dispositions) {
        boolean complete = dispositions.getNumbersCount() == pledges.size()
                && dispositions.getDispositionsCount() == pledges.size();
        for (int index = 0; complete && index < pledges.size(); index++) {
            HomePledge pledge = pledges.get(index);
            complete = dispositions.getNumbers(index) == pledge.number;
            pledge.disposition = dispositions.getDispositions(index);
            if (pledge.disposition == Disposition.DISPOSITION_COMMITTED) {
                pledge.committedKw = getSolver().offers.get(index).getTerms().getKw();
            }
        }
        if (!complete) {
            violations.add(
                    ACKNOWLEDGED_IS_COUNTED,
                    "the outcome of %s lists %d pledges, which are not the %d that it accepted",
                    id,
                    dispositions.getNumbersCount(),
                    pledges.size());
            return false;
        }
        for (DispositionDetail detail : dispositions.getDetailsList()) {
            HomePledge pledge = findPledge(detail.getNumber());
            if (pledge != null) {
                pledge.deferred = detail.getDeferred();
                pledge.committedKw = detail.getCommittedKw() == 0 ? pledge.committedKw : detail.getCommittedKw();
            }
        }
        return true;
    }

    private void applyActivation(Activate activation, long timeMillis) {
        if (settlement != null
                && settlement.isNoticeDue()
                && !(blockVersion.includesVersion5() && contingencies.awaitsStandbyOwner(home))) {
            settlement.checkNoticeIsSent("activated an effect");
        }
        List<HomePledge> activated = new ArrayList<>();
        for (int number : activation.getNumbersList()) {
            HomePledge pledge = findPledge(number);
            if (pledge == null || !pledge.deferred || pledge.activated) {
                violations.add(EXACTLY_ONCE, "round %s activated number %d, which is not deferred", id, number);
            } else {
                pledge.activated = true;
                activated.add(pledge);
            }
        }
        var support = new SupportChecker(this, timeMillis, violations);
        support.checkActivated(activated, timeMillis);
        if (!version.includesVersion2() && blockVersion.includesVersion3()) {
            support.checkLostActivations(activated, Set.copyOf(activation.getLostNumbersList()), timeMillis);
        }
        recordRelease(activated, /* restsOnTarget= */ false, timeMillis);
    }

    private void recordRelease(List<HomePledge> released, boolean restsOnTarget, long timeMillis) {
        Set<String> silentIds = pledges.stream()
                .filter(HomePledge::isCommitted)
                .map(pledge -> pledge.organizationId)
                .filter(ownerId -> !ownerId.equals(homeId)
                        && timeMillis - home.lastHeardMillis.getOrDefault(ownerId, 0L)
                                >= DependencyChecker.SILENCE_MILLIS)
                .collect(Collectors.toSet());
        if (!silentIds.isEmpty()) {
            releasesDuringSilence.add(new DependencyChecker.Release(released, silentIds, restsOnTarget));
        }
    }
}
