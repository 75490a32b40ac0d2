package dev.troth.core.escrow;

import static dev.troth.core.escrow.page.PledgePage.CAPACITY;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_OPEN;

import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.validation.RoundOptions;
import dev.troth.core.view.PledgeListing;
import dev.troth.core.view.PledgeRange;
import dev.troth.proto.AbortReason;
import dev.troth.proto.DayResult;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import dev.troth.proto.StandDown;
import dev.troth.proto.Warning;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What any organization in a round's audience can say about the round. */
public final class ParticipationViews {
    private ParticipationViews() {}

    /** Returns the round without its pledges. */
    public static Round.Builder describeRound(Participation round) {
        Round.Builder view = Round.newBuilder()
                .setId(round.getId())
                .setTerms(round.getTerms())
                .addAllAbandonedBy(round.getAbandonedBy())
                .setRulesVersion(round.getRules().getVersion())
                .setPledgedKw(round.getPledges().getPledgedKw())
                .setPledgeCount(round.getPledges().getAcceptedCount());
        OutcomeSummary outcome = round.findReportedOutcome();
        if (outcome == null) {
            return view.setStatus(round.isClosed() ? ROUND_STATUS_CLOSING : ROUND_STATUS_OPEN);
        }
        if (round.hasNotice()) {
            view.setRemainingKw(round.getRemainingKw());
        }
        DayResult day = round.findDay();
        if (day != null) {
            view.setDay(day);
            if (round.hasNotice()) {
                view.addAllIntervalRemainingKw(
                        Objects.requireNonNull(round.findRemainingTotals()).currentKw());
            }
        }
        StandDown standDown = round.findStandDown();
        if (standDown != null) {
            view.setStandDown(standDown);
        }
        WarningState state = round.getWarningState();
        Warning warning = state.warning();
        if (warning != null) {
            List<Long> intervalKw = round.listAssuredKw();
            view.setAssuredKw(day == null ? round.getAssuredKw() : RoundOptions.getPeakKw(intervalKw))
                    .addAllIntervalAssuredKw(intervalKw)
                    .addAllUnconfirmedOrganizations(warning.getUnconfirmedOrganizationsList());
        }
        view.setHomeUnreachable(state.homeUnreachable());
        return view.setStatus(outcome.getStatus())
                .setCommittedKw(outcome.getCommittedKw())
                .setAbortReason(outcome.getAbortReason())
                .setShortfallKw(outcome.getShortfallKw())
                // Only a search that gave up proves no shortfall.
                .setSearchLimited(outcome.getAbortReason() == AbortReason.ABORT_REASON_TARGET_NOT_MET
                        && outcome.getShortfallKw() == 0)
                .setDecidedAtMillis(outcome.getDecidedAtMillis());
    }

    /** Returns the number of this organization's offers to the round, including the pending and refused ones. */
    public static int getOfferedCount(Participation round) {
        return round.getPledges().getOfferedCount();
    }

    /** Visits pages, and no pledge. Requires {@code firstIndex <= endIndex <= getOfferedCount(round)}. */
    public static PledgeRange capturePledges(Resources resources, Participation round, int firstIndex, int endIndex) {
        return capturePledges(
                resources, round, firstIndex, endIndex, PledgeRange.MAX_LARGE_CHUNK_BYTES, PledgeState::wasAccepted);
    }

    /** As {@link #capturePledges}, for the pledges that the home has not answered. */
    public static PledgeRange capturePendingPledges(
            Resources resources, Participation round, int firstIndex, int endIndex) {
        return capturePledges(
                resources, round, firstIndex, endIndex, PledgeRange.MAX_LARGE_CHUNK_BYTES, PledgeState::isPending);
    }

    /** The home answers offers in order, so this is also the index of the first pending pledge. */
    public static int getAnsweredCount(Participation round) {
        return round.getPledges().getAnsweredCount();
    }

    private static PledgeRange capturePledges(
            Resources resources,
            Participation round,
            int firstIndex,
            int endIndex,
            long maxLargeBytes,
            Predicate<PledgeState> statusFilter) {
        PledgeListing.Decoder decoder =
                captureDecoder(resources, round, firstIndex, endIndex, maxLargeBytes, statusFilter);
        return (resourceFilter, maxTermsBytes) -> decoder.listPledges(resourceFilter, Integer.MAX_VALUE, maxTermsBytes);
    }

    /** As {@link #capturePledges}, for pledges of any status. */
    public static PledgeListing.Decoder captureOfferedPledges(
            Resources resources, Participation round, int firstIndex, int endIndex, long maxLargeBytes) {
        return captureDecoder(resources, round, firstIndex, endIndex, maxLargeBytes, _ -> true);
    }

    private static PledgeListing.Decoder captureDecoder(
            Resources resources,
            Participation round,
            int firstIndex,
            int endIndex,
            long maxLargeBytes,
            Predicate<PledgeState> statusFilter) {
        String roundId = round.getId();
        IntFunction<String> resourceIds = resources.captureIds();
        List<Supplier<PledgePage>> pages = PledgeRange.captureChunks(
                CAPACITY, firstIndex, endIndex, maxLargeBytes, round.getPledges()::capturePageForRead);
        return (resourceFilter, maxCount, maxTermsBytes) -> PledgeRange.readChunks(
                pages, CAPACITY, firstIndex, endIndex, maxCount, maxTermsBytes, (page, index) -> {
                    String resourceId =
                            resourceIds.apply((int) page.get(index % CAPACITY, PledgeField.RESOURCE_NUMBER));
                    PledgeSnapshot pledge = new PledgeSnapshot(roundId, resourceId, page, index % CAPACITY);
                    return statusFilter.test(pledge) && resourceFilter.test(resourceId) ? pledge.toProto() : null;
                });
    }

    /**
     * Completes a home's list of pledges with what it knows as the owner of some of them.
     *
     * @param listed the pledges from {@code firstNumber} to {@code lastNumber}
     */
    public static PledgeRange addOwnEffects(
            Resources resources, Participation round, PledgeRange listed, int firstNumber, int lastNumber) {
        int firstIndex = round.getPledges().searchNumber(firstNumber, 0);
        int endIndex = round.getPledges().searchNumber(lastNumber + 1, firstIndex);
        if (round.getOutcome() == null || firstIndex == endIndex) {
            return listed;
        }
        PledgeRange own =
                capturePledges(resources, round, firstIndex, endIndex, Long.MAX_VALUE, PledgeState::wasAccepted);
        return (resourceFilter, maxTermsBytes) -> {
            // These are a subsequence of the listed pledges, so the same limit ends them no earlier.
            Map<String, Pledge> ownById = own.listPledges(resourceFilter, maxTermsBytes).pledges().stream()
                    .collect(Collectors.toMap(Pledge::getId, Function.identity()));
            PledgeRange.Page page = listed.listPledges(resourceFilter, maxTermsBytes);
            List<Pledge> completed = page.pledges().stream()
                    .map(pledge -> {
                        Pledge ownView = ownById.get(pledge.getId());
                        return ownView == null ? pledge : addOwnFields(pledge, ownView);
                    })
                    .toList();
            return new PledgeRange.Page(completed, page.endIndex());
        };
    }

    /** The other fields are the home's, so they agree with the totals of its view, which lag the owner by a block. */
    private static Pledge addOwnFields(Pledge listed, Pledge own) {
        Pledge.Builder view = listed.toBuilder()
                .setChangePending(own.getChangePending())
                .setEffectIssued(own.getEffectIssued())
                .setLate(own.getLate())
                .setConditionLost(listed.getConditionLost() || own.getConditionLost())
                .setInstance(own.getInstance())
                .setAcknowledgementExpired(own.getAcknowledgementExpired());
        if (listed.getEffectResponse() == own.getEffectResponse()) {
            view.setDeclineReason(own.getDeclineReason());
        }
        if (listed.hasDeliveredKwh()) {
            view.setDeliveredKwh(own.getDeliveredKwh()).setDeliveryVersion(own.getDeliveryVersion());
        }
        return (own.hasWithdrawalRefusal() ? view.setWithdrawalRefusal(own.getWithdrawalRefusal()) : view).build();
    }
}
