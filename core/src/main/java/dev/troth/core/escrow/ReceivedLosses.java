package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.clearing.Conditions;
import dev.troth.proto.Condition;
import dev.troth.proto.FalseLeaves;
import dev.troth.proto.LossReport;
import dev.troth.proto.PeerLosses;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reduces other members' reports to what this organization's conditions read, so its own pledges bound the stored size. */
final class ReceivedLosses {
    private final String senderId;
    private final Set<String> pledgeNames;
    private final Map<String, Long> remainingKwByResource = new HashMap<>();

    private ReceivedLosses(String senderId, LossReport report) {
        this.senderId = senderId;
        pledgeNames = new HashSet<>(report.getPledgeNamesList());
        report.getResourcesList()
                .forEach(resource -> remainingKwByResource.put(resource.getName(), resource.getRemainingKw()));
    }

    static PeerLosses reduceReport(Participation round, String senderId, LossReport report) {
        ReceivedLosses received = new ReceivedLosses(senderId, report);
        PeerLosses.Builder losses = PeerLosses.newBuilder();
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (!pledge.hasOptions() || !pledge.getTerms().hasCondition()) {
                continue;
            }
            List<Condition> leaves = new ArrayList<>();
            collectLeaves(pledge.getTerms().getCondition(), leaves);
            BitSet positions = new BitSet();
            for (int position = 0; position < leaves.size(); position++) {
                positions.set(position, received.makesFalse(leaves.get(position)));
            }
            if (!positions.isEmpty()) {
                losses.addFalseLeaves(createFalseLeaves(pledge.getIndex(), positions));
            }
        }
        return losses.setUnknownToHome(report.getHomeRetired() && losses.getFalseLeavesCount() > 0)
                .build();
    }

    static PeerLosses mergeLosses(PeerLosses first, PeerLosses second) {
        SortedMap<Integer, BitSet> positionsByIndex = new TreeMap<>();
        for (PeerLosses losses : List.of(first, second)) {
            losses.getFalseLeavesList()
                    .forEach(leaves -> positionsByIndex
                            .computeIfAbsent(leaves.getNumber(), _ -> new BitSet())
                            .or(BitSet.valueOf(leaves.getPositions().asReadOnlyByteBuffer())));
        }
        PeerLosses.Builder merged =
                PeerLosses.newBuilder().setUnknownToHome(first.getUnknownToHome() || second.getUnknownToHome());
        positionsByIndex.forEach((index, positions) -> merged.addFalseLeaves(createFalseLeaves(index, positions)));
        return merged.build();
    }

    private boolean makesFalse(Condition leaf) {
        if (!leaf.hasRequiresPledge() && !leaf.hasRequiresResource()) {
            return false;
        }
        String id = ConditionReferences.getReferencedId(leaf);
        if (!Identifiers.getOrganizationId(id).equals(senderId)) {
            return false;
        }
        String name = Identifiers.getName(id);
        return leaf.hasRequiresPledge()
                ? pledgeNames.contains(name)
                : remainingKwByResource.getOrDefault(name, Long.MAX_VALUE) < Conditions.getThreshold(leaf);
    }

    /** Adds the leaves in depth-first order. */
    private static void collectLeaves(Condition condition, List<Condition> leaves) {
        List<Condition> children = Conditions.getChildren(condition);
        if (children.isEmpty()) {
            leaves.add(condition);
        }
        children.forEach(child -> collectLeaves(child, leaves));
    }

    private static FalseLeaves createFalseLeaves(int index, BitSet positions) {
        return FalseLeaves.newBuilder()
                .setNumber(index)
                .setPositions(ByteString.copyFrom(positions.toByteArray()))
                .build();
    }
}
