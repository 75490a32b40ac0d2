package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.clearing.Conditions;
import dev.troth.proto.CommittedZone;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One organization's pledges in a finalized round, with conditions that need no pledge of another organization. The last
 * candidate stands for the total of the others. A leaf about them that the outcome's inputs omit counts as true, unless it
 * names a member that has abandoned the round without its outcome, or a pledge or resource that a member has reported as lost.
 */
final class OwnConditions extends AbstractList<Candidate> {
    /** A pledge counts itself, so this always holds. */
    private static final Condition TRUE_LEAF =
            Condition.newBuilder().setParticipantsAtLeast(1).build();

    private static final Condition FALSE_LEAF =
            Condition.newBuilder().setTotalAtLeastKw(Long.MAX_VALUE).build();

    private final String product;
    private final Set<String> abandoningIds;
    private final List<OwnPledge> accepted;
    private final Map<Integer, ByteString> falseLeavesByNumber = new HashMap<>();
    private final Map<Integer, ByteString> lostLeavesByIndex = new HashMap<>();
    private final Map<Integer, String> zonesByNumber = new HashMap<>();
    private final Map<String, Long> othersKwByZone = new HashMap<>();
    /** The committed resources that no candidate has. It meets every threshold if the count is unknown. */
    private final long omittedResourceCount;

    /** @param othersKw the amount of the last candidate */
    OwnConditions(
            Participation round,
            List<OwnPledge> accepted,
            IntToLongFunction committedKw,
            long othersKw,
            ConditionInputs inputs) {
        product = round.getProduct();
        abandoningIds = Set.copyOf(round.getAbandonedWithoutOutcomeBy());
        this.accepted = accepted;
        inputs.getFalseLeavesList()
                .forEach(leaves -> falseLeavesByNumber.put(leaves.getNumber(), leaves.getPositions()));
        for (CommittedZone zone : inputs.getZonesList()) {
            othersKwByZone.put(zone.getZone(), zone.getTotalKw());
            zone.getNumbersList().forEach(number -> zonesByNumber.put(number, zone.getZone()));
        }
        Set<Integer> resourceNumbers = new HashSet<>();
        for (int position = 0; position < accepted.size(); position++) {
            OwnPledge pledge = accepted.get(position);
            long kw = committedKw.applyAsLong(position);
            if (kw > 0) {
                resourceNumbers.add(pledge.getResourceNumber());
                othersKwByZone.computeIfPresent(getZone(pledge), (_, zoneKw) -> zoneKw - kw);
            }
        }
        round.getPeerLosses()
                .getFalseLeavesList()
                .forEach(leaves -> lostLeavesByIndex.put(leaves.getNumber(), leaves.getPositions()));
        omittedResourceCount = inputs.getParticipantCount() == 0
                ? Integer.MAX_VALUE
                : Math.max(0, inputs.getParticipantCount() - resourceNumbers.size() - Long.signum(othersKw));
    }

    @Override
    public Candidate get(int position) {
        if (position == accepted.size()) {
            return new Candidate("", PledgeTerms.getDefaultInstance(), product, "");
        }
        OwnPledge pledge = accepted.get(position);
        PledgeTerms.Builder terms = pledge.getTerms().toBuilder();
        if (terms.hasCondition()) {
            BitSet falseLeaves = BitSet.valueOf(falseLeavesByNumber
                    .getOrDefault(pledge.getNumber(), ByteString.EMPTY)
                    .asReadOnlyByteBuffer());
            falseLeaves.or(BitSet.valueOf(lostLeavesByIndex
                    .getOrDefault(pledge.getIndex(), ByteString.EMPTY)
                    .asReadOnlyByteBuffer()));
            terms.setCondition(rewriteCondition(
                    terms.getCondition(),
                    Identifiers.getOrganizationId(pledge.getId()),
                    falseLeaves,
                    IntStream.range(0, Integer.MAX_VALUE).iterator()));
        }
        return new Candidate(pledge.getId(), terms.build(), pledge.getCountedKw() > 0 ? product : "", getZone(pledge));
    }

    @Override
    public int size() {
        return accepted.size() + 1;
    }

    private String getZone(OwnPledge pledge) {
        return zonesByNumber.getOrDefault(pledge.getNumber(), "");
    }

    private Condition rewriteCondition(
            Condition condition, String organizationId, BitSet falseLeaves, PrimitiveIterator.OfInt leafPositions) {
        List<Condition> children = Conditions.getChildren(condition);
        if (children.isEmpty()) {
            return falseLeaves.get(leafPositions.nextInt()) ? FALSE_LEAF : rewriteLeaf(condition, organizationId);
        }
        Condition.Builder gate = Condition.newBuilder();
        gate.getAtLeastBuilder().setCount((int) Conditions.getThreshold(condition));
        for (Condition child : children) {
            gate.getAtLeastBuilder().addConditions(rewriteCondition(child, organizationId, falseLeaves, leafPositions));
        }
        return gate.build();
    }

    /** Subtracts what the other organizations contribute from the threshold of {@code leaf}. */
    private Condition rewriteLeaf(Condition leaf, String organizationId) {
        long threshold = Conditions.getThreshold(leaf);
        if (leaf.hasParticipantsAtLeast()) {
            return Condition.newBuilder()
                    .setParticipantsAtLeast((int) Math.max(1, threshold - omittedResourceCount))
                    .build();
        }
        if (leaf.hasZoneTotalAtLeast()) {
            Long othersKw = othersKwByZone.get(leaf.getZoneTotalAtLeast().getZone());
            if (othersKw == null) {
                return Condition.newBuilder().setTotalAtLeastKw(threshold).build();
            }
            return othersKw >= threshold
                    ? TRUE_LEAF
                    : Condition.newBuilder()
                            .setZoneTotalAtLeast(
                                    leaf.getZoneTotalAtLeast().toBuilder().setKw(threshold - Math.max(0, othersKw)))
                            .build();
        }
        if (leaf.hasTotalAtLeastKw()) {
            return leaf;
        }
        String ownerId = Identifiers.getOrganizationId(ConditionReferences.getReferencedId(leaf));
        if (ownerId.equals(organizationId)) {
            return leaf;
        }
        return abandoningIds.contains(ownerId) ? FALSE_LEAF : TRUE_LEAF;
    }
}
