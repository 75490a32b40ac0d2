package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.Condition;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds what one participant can see to be false in an outcome. It knows the round's total and its own pledges, and
 * assumes that any other part of a condition holds, so it never refuses an outcome that follows the rules.
 */
final class OutcomeContradictions {
    private final Participation round;
    private final OutcomeSummary summary;
    private final List<OwnPledge> pledges;
    private final List<PledgeEvent.Resolved> resolutions;

    /** Ascending. It is filled on first use. */
    private int @Nullable [] committedResourceNumbers;

    // The next three are filled when a condition first names one of this organization's own.

    /** The committed kW of each pledge, or of its latest replacement. */
    private Map<String, Long> committedKwByPledge = Map.of();

    private Map<String, Long> committedKwByResource = Map.of();
    private Map<String, Long> defaultRequiredKwByPledge = Map.of();

    private OutcomeContradictions(
            Participation round,
            OutcomeSummary summary,
            List<OwnPledge> pledges,
            List<PledgeEvent.Resolved> resolutions) {
        this.round = round;
        this.summary = summary;
        this.pledges = pledges;
        this.resolutions = resolutions;
    }

    /** Takes every accepted pledge of this organization, in the order of acceptance, and its resolution. */
    static void checkOutcome(
            Participation round,
            OutcomeSummary summary,
            List<OwnPledge> pledges,
            List<PledgeEvent.Resolved> resolutions)
            throws InvalidMessageException {
        if (summary.getStatus() == ROUND_STATUS_FINALIZED) {
            new OutcomeContradictions(round, summary, pledges, resolutions).checkFinalized();
        }
    }

    private void checkFinalized() throws InvalidMessageException {
        RoundTerms terms = round.getTerms();
        if (summary.getCommittedKw() < terms.getTargetKw() && !terms.hasIntervals()) {
            throw new InvalidMessageException(
                    "committed_kw=" + summary.getCommittedKw() + " misses target_kw=" + terms.getTargetKw());
        }
        if (terms.getMaxKw() != 0 && summary.getCommittedKw() > terms.getMaxKw()) {
            throw new InvalidMessageException(
                    "committed_kw=" + summary.getCommittedKw() + " exceeds max_kw=" + terms.getMaxKw());
        }
        if (summary.getDecidedAtMillis() < terms.getDeadlineMillis()
                || (terms.getDecideByMillis() != 0 && summary.getDecidedAtMillis() >= terms.getDecideByMillis())) {
            throw new InvalidMessageException("the round is finalized before its deadline or after its decide_by time");
        }
        long ownKw = 0;
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            long committedKw = resolutions.get(position).committedKw();
            if (committedKw == 0) {
                continue;
            }
            ownKw += pledge.getCountedKw() > 0 ? committedKw : 0;
            if (committedKw != pledge.getKw() && !RoundOptions.hasSurplus(terms)) {
                throw new InvalidMessageException(
                        "pledge number=" + pledge.getNumber() + " is called in part, without a cap");
            }
            if (pledge.hasOptions() && !ConditionHints.isUncontradicted(pledge, this::isCommittedResource)) {
                checkCondition(pledge);
            }
        }
        if (ownKw > summary.getCommittedKw() && !terms.hasIntervals()) {
            throw new InvalidMessageException(
                    "committed_kw=" + summary.getCommittedKw() + " is less than the receiver's own " + ownKw + " kW");
        }
    }

    private boolean isCommittedResource(int resourceNumber) {
        if (committedResourceNumbers == null) {
            committedResourceNumbers = new int[pledges.size()];
            Arrays.setAll(
                    committedResourceNumbers,
                    position -> resolutions.get(position).committedKw() > 0
                            ? pledges.get(position).getResourceNumber()
                            : -1);
            Arrays.sort(committedResourceNumbers);
        }
        return Arrays.binarySearch(committedResourceNumbers, resourceNumber) >= 0;
    }

    private void checkCondition(OwnPledge pledge) throws InvalidMessageException {
        PledgeTerms terms = pledge.getTerms();
        String organizationId = Identifiers.getOrganizationId(terms.getResource());
        if (terms.hasCondition()
                && Conditions.findFalseLeaf(terms.getCondition(), leaf -> canHold(leaf, organizationId)) != null) {
            throw new InvalidMessageException(
                    "pledge number=" + pledge.getNumber() + " is committed with a false condition");
        }
    }

    private boolean canHold(Condition leaf, String organizationId) {
        long threshold = Conditions.getThreshold(leaf);
        if (leaf.hasTotalAtLeastKw() || leaf.hasZoneTotalAtLeast()) {
            return summary.getCommittedKw() >= threshold;
        }
        String id = ConditionReferences.getReferencedId(leaf);
        if (id.isEmpty() || !Identifiers.getOrganizationId(id).equals(organizationId)) {
            return true;
        }
        indexPledges();
        return leaf.hasRequiresResource()
                ? committedKwByResource.getOrDefault(id, 0L) >= threshold
                : committedKwByPledge.getOrDefault(id, 0L)
                        >= (threshold != 0 ? threshold : defaultRequiredKwByPledge.getOrDefault(id, 1L));
    }

    /** A replacement follows its predecessor, so a backward pass resolves each chain. */
    private void indexPledges() {
        if (!committedKwByPledge.isEmpty()) {
            return;
        }
        committedKwByPledge = new HashMap<>();
        committedKwByResource = new HashMap<>();
        defaultRequiredKwByPledge = new HashMap<>();
        for (int position = pledges.size() - 1; position >= 0; position--) {
            OwnPledge pledge = pledges.get(position);
            long committedKw = resolutions.get(position).committedKw();
            committedKwByResource.merge(pledge.getResourceId(), committedKw, Long::sum);
            long latestKw = committedKwByPledge.computeIfAbsent(pledge.getId(), _ -> committedKw);
            OwnPledge replaced = pledge.findReplaced();
            if (replaced != null) {
                committedKwByPledge.put(replaced.getId(), latestKw);
                if (round.getRules().has(Feature.CONDITION_AMOUNTS)) {
                    defaultRequiredKwByPledge.put(
                            replaced.getId(), Conditions.getDefaultRequiredKw(round.getTerms(), replaced.getTerms()));
                }
            }
        }
    }
}
