package dev.troth.core.closing;

import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;

import dev.troth.core.actor.Holders;
import dev.troth.core.clearing.Explainer;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.Limits;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.OwnerConditionInputs;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encodes a decision. The caller adds every pledge of the round, in order. */
public final class OutcomeBuilder {
    /** Bounds the size of an outcome. Later pledges with a false condition get their disposition without a reason. */
    private static final int MAX_REASON_COUNT = 10_000;

    private final ClosingRound round;
    private final Dispositions.Builder dispositions = Dispositions.newBuilder();
    private final List<OwnerConditionInputs> conditionInputs = new ArrayList<>();
    private int reasonCount;
    private int takenCount;
    private boolean searchLimited;
    private List<Integer> staleNumbers = List.of();
    private long smallestSelectionKw;
    /** Creating an explainer takes linear time, so each set of pledges gets one. */
    private final IdentityHashMap<BitSet, Explainer> explainers = new IdentityHashMap<>(2);

    public OutcomeBuilder(ClosingRound round) {
        this.round = round;
    }

    /** Aborts a round that has evaluated no condition. */
    public static RoundEvent abortOpenRound(ClosingRound round, AbortReason reason, long nowMillis) {
        OutcomeBuilder outcome = new OutcomeBuilder(round);
        for (int index = 0; index < round.getPledges().size(); index++) {
            if (round.getPledges().isActive(index)) {
                outcome.add(index, DISPOSITION_ROUND_ABORTED);
            } else {
                outcome.addInactive(index);
            }
        }
        return outcome.build(
                OutcomeSummary.newBuilder().setStatus(ROUND_STATUS_ABORTED).setAbortReason(reason), nowMillis);
    }

    /**
     * Returns the members of {@code undeclined} whose conditions rest on a pledge that is not {@code fresh}. An organization
     * applies all of its pledges in one block, so a pledge may rest on its own organization's.
     */
    public BitSet findDeferred(Selection selection, BitSet undeclined, BitSet fresh) {
        ClosingPledges pledges = round.getPledges();
        BitSet confirmed = selection.solve(fresh);
        Map<Integer, BitSet> conditionalByOwner = new LinkedHashMap<>();
        BitSet unconfirmed = PledgeSets.subtract(undeclined, confirmed);
        for (int index = unconfirmed.nextSetBit(0); index >= 0; index = unconfirmed.nextSetBit(index + 1)) {
            if (pledges.isConditional(index)) {
                conditionalByOwner
                        .computeIfAbsent(pledges.getOwnerIndex(index), _ -> new BitSet())
                        .set(index);
            }
        }
        BitSet deferred = new BitSet();
        conditionalByOwner.forEach((ownerIndex, conditional) -> {
            BitSet own = PledgeSets.intersect(undeclined, pledges.selectByOwner(owner -> owner == ownerIndex));
            deferred.or(PledgeSets.subtract(conditional, selection.solve(PledgeSets.unite(confirmed, own))));
        });
        return deferred;
    }

    /** Returns whether the pledge's condition would be true if it were added to {@code members}. */
    public boolean holdsBeside(int index, Solver solver, BitSet members) {
        return getExplainer(solver, members).explainUnmet(index).isEmpty();
    }

    public void addInactive(int index) {
        add(index, round.getPledges().isWithdrawn(index) ? DISPOSITION_WITHDRAWN : DISPOSITION_DECLINED);
    }

    public void addTaken(int index, List<String> takerIds) {
        add(
                index,
                DISPOSITION_CAPACITY_TAKEN,
                DispositionDetail.newBuilder().addAllTakenBy(Holders.limitList(takerIds, takenCount++)));
    }

    /** Without loss reports, an owner with one committed pledge needs none, because its decline leaves it no effect to withhold. */
    public void addConditionInputs(Selection selection, PeerRules peerRules) {
        if (!selection.hasConditions()) {
            return;
        }
        ClosingPledges pledges = round.getPledges();
        BitSet members = selection.getMembers();
        if (!round.getRules().has(Feature.LOSS_REPORTS)) {
            int[] memberCounts = new int[pledges.getOwners().length()];
            members.stream().forEach(index -> memberCounts[pledges.getOwnerIndex(index)]++);
            members.and(pledges.selectByOwner(ownerIndex -> memberCounts[ownerIndex] > 1));
        }
        selection.computeConditionInputs(members, pledges::getOwnerIndex).forEach((ownerIndex, inputs) -> {
            String ownerId = round.getOrganizationId(ownerIndex);
            if (peerRules.getCommonRules(ownerId).has(Feature.CONDITION_INPUTS)) {
                conditionInputs.add(OwnerConditionInputs.newBuilder()
                        .setOrganizationId(ownerId)
                        .setInputs(inputs)
                        .build());
            }
        });
    }

    public void add(int index, Disposition disposition) {
        dispositions.addNumbers(index + 1).addDispositions(disposition);
    }

    public void addCommitted(int index, long calledKw, boolean deferred) {
        boolean partial = calledKw != round.getPledges().getKw(index);
        if (partial || deferred) {
            add(
                    index,
                    DISPOSITION_COMMITTED,
                    DispositionDetail.newBuilder()
                            .setCommittedKw(partial ? calledKw : 0)
                            .setDeferred(deferred));
        } else {
            add(index, DISPOSITION_COMMITTED);
        }
    }

    public void addUnmet(int index, Disposition disposition, Solver solver, BitSet members) {
        if (reasonCount++ < MAX_REASON_COUNT) {
            String reason = getExplainer(solver, members).explainUnmet(index);
            // A participant rejects an outcome that has a longer reason.
            String boundedReason = reason.substring(0, Math.min(reason.length(), Limits.MAX_TEXT_LENGTH));
            add(index, disposition, DispositionDetail.newBuilder().setReason(boundedReason));
        } else {
            add(index, disposition);
        }
    }

    void setStale(BitSet stale) {
        staleNumbers = stale.stream().mapToObj(index -> index + 1).toList();
    }

    void setSmallestSelectionKw(long kw) {
        smallestSelectionKw = kw;
    }

    void setSearchLimited(boolean isLimited) {
        searchLimited = isLimited;
    }

    public RoundEvent build(OutcomeSummary.Builder summary, long nowMillis) {
        return round.newLinkedEvent()
                .setDecided(RoundDecided.newBuilder()
                        .setSummary(summary.setDecidedAtMillis(nowMillis))
                        .setDispositions(dispositions)
                        .setSearchLimited(searchLimited)
                        .addAllStaleNumbers(staleNumbers)
                        .setSmallestSelectionKw(smallestSelectionKw)
                        .addAllConditionInputs(conditionInputs))
                .build();
    }

    private void add(int index, Disposition disposition, DispositionDetail.Builder detail) {
        add(index, disposition);
        dispositions.addDetails(detail.setNumber(index + 1));
    }

    private Explainer getExplainer(Solver solver, BitSet members) {
        return explainers.computeIfAbsent(members, solver::createExplainer);
    }
}
