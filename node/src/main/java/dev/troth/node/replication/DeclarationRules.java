package dev.troth.node.replication;

import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.Majority;
import dev.troth.node.group.GroupMesh;
import dev.troth.proto.KeySet;
import dev.troth.proto.RaftReplicaState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Refuses an operator's declaration that contradicts what the replica knows. */
record DeclarationRules(String replicaId, Recovery recovery, LogLoss loss) {
    /** Returns why the disk cannot be declared intact, or null if it can. */
    @Nullable
    String findDiskRefusal(boolean acceptsDataLoss) {
        if (recovery.isRecovered()) {
            return null;
        }
        if (recovery.hasIntactLog()) {
            return findArchiveRefusal(acceptsDataLoss);
        }
        if (!recovery.isHistoryKnown()) {
            return recovery.isFirstStartAuthorized()
                    ? null
                    : "its disk is empty, and no replica with a history has answered it. Start the current members. If the"
                            + " organization has never run, use `troth replica bootstrap`";
        }
        if (loss.isCorruption() && !acceptsDataLoss) {
            return "its log is corrupt, so its disk is not intact. Start the other members. If none can supply the log,"
                    + " --accept-data-loss continues from what remains, and may lose acknowledged data";
        }
        if (!loss.isCorruption() && recovery.findLatestState().getLastLogIndex() == 0) {
            return "its log is empty, and no replica with a log has answered it. Start the current members";
        }
        return findArchiveRefusal(acceptsDataLoss);
    }

    /** Returns nothing unless this replica is recovering, in a group that has a history. */
    Optional<RemainingHistory> findRemainingHistory() {
        if (recovery.isRecovered() || !recovery.isHistoryKnown()) {
            return Optional.empty();
        }
        long lastHeight = recovery.getStates().values().stream()
                .mapToLong(state -> Math.max(state.getLastLogHeight(), state.getCertifiedHeight()))
                .max()
                .orElseThrow();
        int voterCount = recovery.getVoterIds().size();
        return Optional.of(new RemainingHistory(
                lastHeight,
                recovery.getCertifiedHeight(),
                recovery.getLatestKeySet(),
                recovery.hasIntactLog(),
                new Majority(voterCount)
                        .isReachedBy(voterCount - recovery.getSilentVoterIds().size()),
                recovery.mayLackCommittedEntries()));
    }

    /** Returns why the group cannot continue from this replica's history, whatever its peers have seen, or null if it can. */
    @Nullable
    String findSiteRefusal(KeySet keySet, boolean lacksSigningKey) {
        if (recovery.isBounded()) {
            return "it already takes part in its group. If the group has lost its majority, restart this replica first";
        }
        List<String> silentIds = usesMembersAsVoters(keySet)
                ? recovery.getSilentIds(GroupMesh.getMemberIds(keySet))
                : recovery.getSilentVoterIds();
        if (!silentIds.isEmpty()) {
            return "replicas " + String.join(", ", silentIds)
                    + " have not answered it. Restore the keys"
                    + " of each lost one with `troth backup restore-keys`, and start it at its former address";
        }
        RaftReplicaState ownState = Objects.requireNonNull(recovery.getStates().get(replicaId));
        for (var entry : recovery.getStates().entrySet()) {
            if (entry.getValue().getRecovered()) {
                return entry.getKey() + " still takes part in the group. Restart that replica first";
            }
            // The declaration would cover that disk too, and it would send its abandoned messages.
            if (entry.getValue().getCertifiedHeight() > 0 && recovery.isFromBeforeSiteRecovery(entry.getValue())) {
                return "the disk of " + entry.getKey() + " is from before a site recovery, and may have blocks that the"
                        + " organization has abandoned. Move its data directory away, and restart it";
            }
        }
        if (recovery.getCertifiedHeight() == 0) {
            return "no replica that has answered it has a certified block. Start the survivor, or restore a backup";
        }
        for (var entry : recovery.getStates().entrySet()) {
            if (recovery.hasLogWithCertifiedBlocks()
                    && LogPosition.of(ownState).isBefore(LogPosition.of(entry.getValue()))) {
                return entry.getKey() + " has a more recent log. Run the command for that replica";
            }
        }
        String keyRefusal = findKeyRefusal(lacksSigningKey);
        if (keyRefusal != null) {
            return keyRefusal;
        }
        return recovery.hasLogWithCertifiedBlocks()
                ? findUncomparedArchiveRefusal(ownState)
                : findArchiveRefusal(/* acceptsDataLoss= */ true);
    }

    /**
     * Returns whether a site recovery continues with the members of {@code keySet}, the latest one, in place of the known voters.
     * If an archive is further than every log, those voters can include a replica that the archive has removed.
     */
    boolean usesMembersAsVoters(KeySet keySet) {
        return !recovery.hasLogWithCertifiedBlocks()
                && !GroupMesh.getMemberIds(keySet).containsAll(recovery.getSilentVoterIds());
    }

    /** Without a majority of the signing keys, the group would commit blocks that it cannot certify. */
    private @Nullable String findKeyRefusal(boolean lacksSigningKey) {
        KeySet keySet = recovery.getLatestKeySet();
        Map<String, RaftReplicaState> states = recovery.getStates();
        List<String> keylessIds = GroupMesh.getMemberIds(keySet).stream()
                .filter(id -> id.equals(replicaId)
                        ? lacksSigningKey
                        : states.getOrDefault(id, RaftReplicaState.getDefaultInstance())
                                .getLacksSigningKey())
                .toList();
        return keySet.getMembersCount() - keylessIds.size() >= KeySets.getQuorum(keySet)
                ? null
                : "replicas " + String.join(", ", keylessIds) + " lack their signing keys of key epoch "
                        + keySet.getEpoch()
                        + ", so no block could be certified. Restore key backups from after their last `rotate-key`."
                        + " If none exist, the other organizations must run `troth organization retire`";
    }

    /** The end of a log can be uncommitted, and then differ from the certified blocks that a restored backup has at those heights. */
    private @Nullable String findUncomparedArchiveRefusal(RaftReplicaState ownState) {
        return recovery.getStates().entrySet().stream()
                .filter(entry -> entry.getValue().getCertifiedHeight()
                        > Math.max(entry.getValue().getLastLogHeight(), ownState.getCertifiedHeight()))
                .map(entry -> "the archive of " + entry.getKey() + " has blocks above certified_height="
                        + ownState.getCertifiedHeight()
                        + ", which may differ from this replica's log. Restart one of the two"
                        + " with an empty data directory, keep its former one, and run the command for the other")
                .findFirst()
                .orElse(null);
    }

    /** Returns why the organization's history cannot begin, or null if it can, or has begun on this authorization. */
    @Nullable
    String findFirstStartRefusal() {
        return recovery.isFirstStartAuthorized() || !(recovery.isHistoryKnown() || recovery.isRecovered())
                ? null
                : "the organization already has a history";
    }

    /** Only a replica with the highest archive may replace the logs with it. */
    private @Nullable String findArchiveRefusal(boolean acceptsDataLoss) {
        if (recovery.hasLogWithCertifiedBlocks()) {
            return null;
        }
        long height = recovery.getCertifiedHeight();
        List<String> holderIds = recovery.getStates().entrySet().stream()
                .filter(entry -> entry.getValue().getCertifiedHeight() == height)
                .map(Map.Entry::getKey)
                .toList();
        String cause = "the most recent log ends at height="
                + recovery.findLatestState().getLastLogHeight() + ", before certified_height=" + height;
        if (!holderIds.contains(replicaId)) {
            return cause + ". Declare the disk of " + holderIds.getFirst() + " first, whose archive has those blocks";
        }
        if (recovery.isBounded()) {
            return cause + ". Restart this replica, and declare its disk again to continue from its archive";
        }
        return acceptsDataLoss || recovery.getSilentVoterIds().isEmpty()
                ? null
                : cause + ". Start " + String.join(", ", recovery.getSilentVoterIds())
                        + ". If that is impossible, --accept-data-loss continues from this archive, and may lose acknowledged data";
    }
}
