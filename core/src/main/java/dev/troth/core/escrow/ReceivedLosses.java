package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Condition;
import dev.troth.proto.FalseLeaves;
import dev.troth.proto.LossReport;
import dev.troth.proto.PeerLosses;
import dev.troth.proto.ZoneLoss;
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
    private final LossReport report;
    private final Set<String> pledgeNames;
    private final Map<String, Long> remainingKwByResource = new HashMap<>();

    private ReceivedLosses(String senderId, LossReport report) {
        this.senderId = senderId;
        this.report = report;
        pledgeNames = new HashSet<>(report.getPledgeNamesList());
        report.getResourcesList()
                .forEach(resource -> remainingKwByResource.put(resource.getName(), resource.getRemainingKw()));
    }

    static PeerLosses reduceReport(Participation round, String senderId, LossReport report)
            throws InvalidMessageException {
        if (report.getKw() < 0
                || report.getKw() > Limits.MAX_TOTAL_KW
                || report.getZonesList().stream()
                        .anyMatch(zone -> zone.getKw() <= 0 || zone.getKw() > report.getKw())) {
            throw new InvalidMessageException("kw=" + report.getKw() + " is not from 0 to " + Limits.MAX_TOTAL_KW
                    + ", or the kw of a zone is not from 1 to that amount");
        }
        ReceivedLosses received = new ReceivedLosses(senderId, report);
        PeerLosses.Builder losses = PeerLosses.newBuilder()
                .setKw(report.getKw())
                .setResourceCount(Integer.toUnsignedLong(report.getResourceCount()));
        Set<String> readZones = new HashSet<>();
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (!pledge.hasOptions() || !pledge.getTerms().hasCondition()) {
                continue;
            }
            List<Condition> leaves = new ArrayList<>();
            collectLeaves(pledge.getTerms().getCondition(), leaves);
            BitSet positions = new BitSet();
            for (int position = 0; position < leaves.size(); position++) {
                Condition leaf = leaves.get(position);
                positions.set(position, received.makesFalse(leaf));
                if (leaf.hasZoneTotalAtLeast()) {
                    readZones.add(leaf.getZoneTotalAtLeast().getZone());
                }
            }
            if (!positions.isEmpty()) {
                losses.addFalseLeaves(createFalseLeaves(pledge.getIndex(), positions));
            }
        }
        report.getZonesList().stream()
                .filter(zone -> readZones.remove(zone.getZone()))
                .forEach(losses::addZones);
        return losses.build();
    }

    static PeerLosses mergeLosses(PeerLosses first, PeerLosses second) {
        SortedMap<String, Long> kwByZone = new TreeMap<>();
        SortedMap<Integer, BitSet> positionsByIndex = new TreeMap<>();
        for (PeerLosses losses : List.of(first, second)) {
            losses.getZonesList().forEach(zone -> kwByZone.merge(zone.getZone(), zone.getKw(), ReceivedLosses::addKw));
            losses.getFalseLeavesList()
                    .forEach(leaves -> positionsByIndex
                            .computeIfAbsent(leaves.getNumber(), _ -> new BitSet())
                            .or(BitSet.valueOf(leaves.getPositions().asReadOnlyByteBuffer())));
        }
        PeerLosses.Builder merged = PeerLosses.newBuilder()
                .setKw(addKw(first.getKw(), second.getKw()))
                .setResourceCount(
                        Math.min(Limits.MAX_PLEDGES_PER_ROUND, first.getResourceCount() + second.getResourceCount()))
                .addAllZones(listZones(kwByZone));
        positionsByIndex.forEach((index, positions) -> merged.addFalseLeaves(createFalseLeaves(index, positions)));
        return merged.build();
    }

    static List<ZoneLoss> listZones(SortedMap<String, Long> kwByZone) {
        return kwByZone.entrySet().stream()
                .map(entry -> ZoneLoss.newBuilder()
                        .setZone(entry.getKey())
                        .setKw(entry.getValue())
                        .build())
                .toList();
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
        return report.getNamesOmitted()
                || (leaf.hasRequiresPledge()
                        ? pledgeNames.contains(name)
                        : remainingKwByResource.getOrDefault(name, Long.MAX_VALUE) < Conditions.getThreshold(leaf));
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

    private static long addKw(long firstKw, long secondKw) {
        return Math.min(Limits.MAX_TOTAL_KW, firstKw + secondKw);
    }
}
