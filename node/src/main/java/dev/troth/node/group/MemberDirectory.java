package dev.troth.node.group;

import dev.troth.proto.KeySet;
import dev.troth.proto.LinkHeartbeat;
import dev.troth.proto.Member;
import dev.troth.proto.MemberEpochs;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a replica knows of its group: the latest key set, the address of every member of any epoch, and the former members
 * that are revoked. Merging keeps the highest of each epoch, so replicas converge in any order of heartbeats. Immutable.
 */
public record MemberDirectory(
        KeySet keySet, SortedMap<String, String> addresses, SortedMap<String, MemberEpochs> epochs) {
    static MemberDirectory of(KeySet keySet) {
        return new MemberDirectory(keySet, Collections.emptySortedMap(), Collections.emptySortedMap())
                .addKeySet(keySet);
    }

    /** Returns whether {@code replicaId} has left the key set and the Raft voters, and no later key set has listed it. */
    public boolean isRevoked(String replicaId) {
        MemberEpochs member = epochs.get(replicaId);
        return member != null && isRevoked(member);
    }

    static boolean isRevoked(MemberEpochs member) {
        return member.getRevokedEpoch() > member.getLastListedEpoch();
    }

    /** Returns the members of earlier epochs that the latest key set does not list. */
    public List<String> getFormerIds() {
        List<String> memberIds = GroupMesh.getMemberIds(keySet);
        return addresses.keySet().stream().filter(id -> !memberIds.contains(id)).toList();
    }

    public List<String> getUnrevokedFormerIds() {
        return getFormerIds().stream().filter(id -> !isRevoked(id)).toList();
    }

    /** Returns a heartbeat without an incarnation. */
    public LinkHeartbeat.Builder encode() {
        LinkHeartbeat.Builder heartbeat = LinkHeartbeat.newBuilder().setKeySet(keySet);
        addresses.forEach((id, address) ->
                heartbeat.addKnownMembers(Member.newBuilder().setId(id).setPeerAddress(address)));
        return heartbeat.addAllMemberEpochs(epochs.values());
    }

    MemberDirectory addKeySet(KeySet reported) {
        return merge(LinkHeartbeat.newBuilder().setKeySet(reported).build());
    }

    MemberDirectory revoke(Collection<String> replicaIds, long epoch) {
        LinkHeartbeat.Builder revocations = LinkHeartbeat.newBuilder();
        replicaIds.forEach(id ->
                revocations.addMemberEpochs(MemberEpochs.newBuilder().setId(id).setRevokedEpoch(epoch)));
        return merge(revocations.build());
    }

    /** Returns this instance if {@code other} adds nothing. */
    MemberDirectory merge(LinkHeartbeat other) {
        KeySet reported = other.getKeySet();
        KeySet latest = reported.getEpoch() > keySet.getEpoch() ? reported : keySet;
        SortedMap<String, String> mergedAddresses = new TreeMap<>(addresses);
        SortedMap<String, MemberEpochs> mergedEpochs = new TreeMap<>(epochs);
        for (Member member : reported.getMembersList()) {
            mergedAddresses.putIfAbsent(member.getId(), member.getPeerAddress());
            MemberEpochs listed = MemberEpochs.newBuilder()
                    .setId(member.getId())
                    .setLastListedEpoch(reported.getEpoch())
                    .build();
            mergedEpochs.merge(member.getId(), listed, MemberDirectory::mergeEpochs);
        }
        other.getKnownMembersList()
                .forEach(member -> mergedAddresses.putIfAbsent(member.getId(), member.getPeerAddress()));
        other.getMemberEpochsList()
                .forEach(member -> mergedEpochs.merge(member.getId(), member, MemberDirectory::mergeEpochs));
        latest.getMembersList().forEach(member -> mergedAddresses.put(member.getId(), member.getPeerAddress()));
        MemberDirectory merged = new MemberDirectory(
                latest,
                Collections.unmodifiableSortedMap(mergedAddresses),
                Collections.unmodifiableSortedMap(mergedEpochs));
        return merged.equals(this) ? this : merged;
    }

    private static MemberEpochs mergeEpochs(MemberEpochs first, MemberEpochs second) {
        return first.toBuilder()
                .setLastListedEpoch(Math.max(first.getLastListedEpoch(), second.getLastListedEpoch()))
                .setRevokedEpoch(Math.max(first.getRevokedEpoch(), second.getRevokedEpoch()))
                .build();
    }
}
