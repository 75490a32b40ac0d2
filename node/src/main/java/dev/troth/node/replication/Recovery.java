package dev.troth.node.replication;

import dev.troth.ledger.key.Majority;
import dev.troth.node.group.GroupMesh;
import dev.troth.proto.KeySet;
import dev.troth.proto.RaftReplicaState;
import dev.troth.protocol.Mutation;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a starting replica may have forgotten. A replica cannot tell that its disk is old, so on every start it
 * asks the others for their terms and log positions, and takes part in Raft only once the answers bound its own past.
 * They do when they come from a majority of the voters that have themselves recovered, or from all the other voters.
 * Two of 4 suffice if both report that the voters are settled, or one of them was the last leader.
 *
 * <p>The voters that it knows may have been replaced long ago. So the answers must suffice for the voters of the most
 * recent log and for those of the most recent {@link MembershipStore}. And except at a first start that an operator has authorized,
 * the answers of all voters count only if enough of them have kept their disks that one would know of a replacement, and
 * none is on a new machine: its predecessor may have been the only one that knew.
 *
 * <p>From then on the replica accepts entries, but it supports no candidate, itself included, whose log ends before the
 * <em>minimum position</em>. It has recovered when its own log reaches that position.
 */
final class Recovery {
    private final String replicaId;
    private final RaftReplicaState ownState;
    private final Map<String, RaftReplicaState> answers = new TreeMap<>();
    private VoterSet logVoters;
    private VoterSet latestVoters;
    private KeySet latestKeySet;
    private boolean historyKnown;
    private boolean firstStartAuthorized;
    private boolean firstStartSeen;
    private @Nullable LogPosition minimumPosition;
    private boolean recovered;
    private boolean declared;

    /** @param ownState what this replica would answer */
    Recovery(String replicaId, RaftReplicaState ownState) {
        this.replicaId = replicaId;
        this.ownState = ownState;
        this.logVoters = VoterSet.ofLog(ownState);
        this.latestVoters = logVoters;
        this.latestKeySet = ownState.getKeySet();
        observeState(ownState);
        if (Mutation.VOTE_AFTER_DISK_LOSS.isActive()) {
            minimumPosition = LogPosition.EMPTY;
        }
    }

    /** Returns the replicas whose answers count. */
    SortedSet<String> getVoterIds() {
        SortedSet<String> ids = new TreeSet<>(logVoters.ids());
        ids.addAll(latestVoters.ids());
        return ids;
    }

    /** Returns the voters according to the most recent log or membership record known. */
    VoterSet getLatestVoters() {
        return latestVoters;
    }

    void addAnswer(String senderId, RaftReplicaState answer) {
        // The answer of an unsupported release lacks this field, and can precede the report that names the release.
        if (!answer.hasLastLogHeight()) {
            return;
        }
        answers.put(senderId, answer);
        observeState(answer);
        firstStartAuthorized |= answer.getFirstStartAuthorized();
        firstStartSeen |= isFirstStart();
        LogPosition logBound = findBound(logVoters.ids());
        LogPosition latestBound = findBound(latestVoters.ids());
        if (logBound != null && latestBound != null) {
            // Each sufficient set of answers gives a safe bound. The lowest is kept, because a higher one may include
            // an uncommitted entry whose only copy is then lost.
            minimumPosition = findLowest(minimumPosition, logBound.isBefore(latestBound) ? latestBound : logBound);
        }
    }

    /** Ends the wait for answers, on an operator's word that no committed entry is beyond {@code position}. */
    void declareBound(LogPosition position) {
        minimumPosition = findLowest(minimumPosition, position);
        declared |= !recovered;
    }

    boolean isDeclared() {
        return declared;
    }

    /** Returns whether a declaration has ended the wait of this replica, or of one whose answer it has used. */
    boolean followsDeclaration() {
        return declared || answers.values().stream().anyMatch(RaftReplicaState::getWasDeclared);
    }

    void authorizeFirstStart() {
        firstStartAuthorized = true;
    }

    boolean isFirstStartAuthorized() {
        return firstStartAuthorized;
    }

    /** Returns whether any answer, or this replica, knows of a log entry or a block. */
    boolean isHistoryKnown() {
        return historyKnown;
    }

    /**
     * Returns whether nothing can have been forgotten: all voters have answered, and none knows of an entry or a block. Empty
     * disks would answer the same years later, so that takes an operator's authorization, or a majority of kept disks.
     */
    boolean isFirstStart() {
        List<String> voterIds = latestVoters.ids();
        return !historyKnown
                && getSilentIds(voterIds).isEmpty()
                && (firstStartAuthorized
                        || new Majority(voterIds.size())
                                .isReachedBy(voterIds.size()
                                        - getDisklessIds(voterIds).size()));
    }

    /** Returns the latest answer of each replica, and this replica's state at its start. */
    SortedMap<String, RaftReplicaState> getStates() {
        SortedMap<String, RaftReplicaState> states = new TreeMap<>(answers);
        states.put(replicaId, ownState);
        return states;
    }

    /** Returns whether this replica started with its log, or has had none to lose. */
    boolean hasIntactLog() {
        return firstStartSeen || ownState.getDiskKept();
    }

    List<String> getSilentVoterIds() {
        return getSilentIds(List.copyOf(getVoterIds()));
    }

    /** Returns whether a majority of the voters is silent or has lost its disk, so that every answer can lack a committed entry. */
    boolean mayLackCommittedEntries() {
        return Stream.of(logVoters.ids(), latestVoters.ids())
                .anyMatch(voterIds -> new Majority(voterIds.size())
                        .isReachedBy(getDisklessIds(voterIds).size()));
    }

    @Nullable
    LogPosition getMinimumPosition() {
        return minimumPosition;
    }

    /** Returns whether the answers suffice for the replica to take part in Raft. */
    boolean isBounded() {
        return minimumPosition != null;
    }

    /** Returns whether the handshake has ended, and a majority that has recovered can supply the missing entries. */
    boolean isCatchingUp() {
        List<String> voterIds = latestVoters.ids();
        int recoveredCount = (int) voterIds.stream()
                .filter(id -> answers.containsKey(id) && answers.get(id).getRecovered())
                .count();
        return isBounded() && new Majority(voterIds.size()).isReachedBy(recoveredCount);
    }

    /** Returns the highest term in which the replica's lost vote or acknowledgement can have counted. */
    int getHighestTerm() {
        return answers.values().stream()
                .mapToInt(RaftReplicaState::getTerm)
                .reduce(latestVoters.position().term(), Math::max);
    }

    /** The vote filter. */
    boolean maySupportCandidate(LogPosition candidatePosition) {
        return recovered || isReached(candidatePosition);
    }

    void observeOwnPosition(LogPosition position) {
        recovered |= isReached(position);
    }

    boolean isRecovered() {
        return recovered;
    }

    String describeWait(boolean corrupt, boolean hasLeader) {
        List<String> silentIds = getSilentVoterIds();
        if (minimumPosition == null && isFirstStart()) {
            return "waiting for the other replicas to confirm the organization's first start";
        }
        if (minimumPosition == null && !historyKnown && silentIds.isEmpty()) {
            return "waiting for an operator, because no replica that has answered has a history. If the organization has never"
                    + " run, `troth replica bootstrap` begins one. Otherwise start its current members";
        }
        List<String> voterIds = List.copyOf(getVoterIds());
        if (minimumPosition == null
                && silentIds.isEmpty()
                && hasEnoughDisks(voterIds)
                && !getNewMachineIds(voterIds).isEmpty()) {
            return "waiting for other members or an operator, because replicas "
                    + String.join(", ", getNewMachineIds(voterIds))
                    + " were installed again, and cannot tell whether the members have changed. If "
                    + String.join(", ", voterIds)
                    + " are the current members, and none of them was restored from a snapshot, run"
                    + " `troth replica declare-disk-intact` for each reinstalled replica";
        }
        if (minimumPosition == null && silentIds.isEmpty()) {
            return "waiting for other members, because the organization has a history and replicas "
                    + String.join(", ", getDisklessIds(voterIds))
                    + " have lost their disks. Start every current member. If there is no other,"
                    + " `troth replica recover-site` for the survivor continues from its log, and may lose acknowledged data."
                    + " It needs every peer to confirm that it has seen no more";
        }
        String wait = minimumPosition == null
                ? "waiting for replicas " + String.join(", ", silentIds) + " to report their logs"
                : "waiting for a leader to supply the log up to index " + minimumPosition.index();
        String cause = corrupt
                ? ", because this replica's log is corrupt"
                : ", because this replica's disk may be empty or old";
        if (!historyKnown || (minimumPosition != null && hasLeader)) {
            return wait + cause;
        }
        return wait
                + cause
                + (corrupt
                        ? ". `troth replica declare-disk-intact --accept-data-loss` ends the wait, but may lose acknowledged data"
                        : ". If the wait cannot end and the disk has lost nothing, run `troth replica declare-disk-intact`; with an old or damaged"
                                + " disk that may lose acknowledged data");
    }

    private void observeState(RaftReplicaState state) {
        logVoters = logVoters.selectLatest(VoterSet.ofLog(state));
        latestVoters = latestVoters.selectLatest(logVoters).selectLatest(VoterSet.decode(state.getRecordedVoters()));
        if (state.getKeySet().getEpoch() > latestKeySet.getEpoch()) {
            latestKeySet = state.getKeySet();
        }
        historyKnown |= state.getHasArchive() || LogPosition.EMPTY.isBefore(latestVoters.position());
    }

    /** Returns the state with the most recent log, which may be this replica's. */
    RaftReplicaState findLatestState() {
        return Collections.max(getStates().values(), Comparator.comparing(LogPosition::of));
    }

    KeySet getLatestKeySet() {
        return latestKeySet;
    }

    /** Omits an answer from before a site recovery that a log has continued: its blocks are in that log, or were abandoned. */
    long getCertifiedHeight() {
        return answers.values().stream()
                .filter(answer -> !isFromBeforeSiteRecovery(answer))
                .mapToLong(RaftReplicaState::getCertifiedHeight)
                .reduce(ownState.getCertifiedHeight(), Math::max);
    }

    /** Returns false for a restored backup, which has no term, and may have blocks from after the recovery. */
    boolean isFromBeforeSiteRecovery(RaftReplicaState state) {
        return state.getTerm() > 0
                && GroupMember.hasSiteRecoveryBetween(
                        state.getTerm(), findLatestState().getLastLogTerm());
    }

    /** Returns a position that covers every entry that the answers show to be committed. */
    LogPosition findCommittedPosition() {
        return answers.values().stream()
                .map(this::findCommittedPosition)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
    }

    private LogPosition findCommittedPosition(RaftReplicaState answer) {
        if (answer.hasCommittedPosition()) {
            return LogPosition.decode(answer.getCommittedPosition());
        }
        return answer.getCertifiedHeight() > ownState.getLastLogHeight()
                ? LogPosition.of(findLatestState())
                : LogPosition.EMPTY;
    }

    /** A leader whose log ends before a certified block would commit another at that height. */
    boolean hasLogWithCertifiedBlocks() {
        return findLatestState().getLastLogHeight() >= getCertifiedHeight();
    }

    private boolean isReached(LogPosition position) {
        return minimumPosition != null && !position.isBefore(minimumPosition);
    }

    private @Nullable LogPosition findBound(List<String> voterIds) {
        return findLowest(
                findLowest(findBoundFromMajority(voterIds), findBoundFromSettledHalf(voterIds)),
                findLowest(findBoundFromLastLeader(voterIds), findBoundFromAll(voterIds)));
    }

    private @Nullable LogPosition findBoundFromMajority(List<String> voterIds) {
        return findRecoveredBound(getAnswers(voterIds), new Majority(voterIds.size()).getSize());
    }

    /**
     * Half of an even number of voters intersects each of their majorities, but not each majority of the next voters. Those follow a
     * key set that a majority has logged first, so one answer would not be settled.
     */
    private @Nullable LogPosition findBoundFromSettledHalf(List<String> voterIds) {
        Stream<RaftReplicaState> settledAnswers =
                getAnswers(voterIds).filter(answer -> answer.getVotersSettled() && hasVoters(answer, voterIds));
        return findRecoveredBound(settledAnswers, getIntersectingCount(voterIds));
    }

    /** The log of the last leader has every committed entry, and names the only voters that can have elected a later one. */
    private @Nullable LogPosition findBoundFromLastLeader(List<String> voterIds) {
        return getAnswers(voterIds)
                .filter(leader -> leader.getRecovered()
                        && leader.getLeaderCommittedVoterIdsCount() > 0
                        && hasVoters(leader, voterIds)
                        && excludesLaterElection(voterIds, leader.getTerm())
                        && excludesLaterElection(leader.getLeaderCommittedVoterIdsList(), leader.getTerm()))
                .map(LogPosition::of)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether each majority of {@code voterIds} includes a recovered replica that has not left {@code term}. */
    private boolean excludesLaterElection(List<String> voterIds, int term) {
        return getAnswers(voterIds)
                        .filter(answer -> answer.getRecovered() && answer.getTerm() == term)
                        .count()
                >= getIntersectingCount(voterIds);
    }

    /** Returns the size of the smallest set that intersects every majority of {@code voterIds}. */
    private static int getIntersectingCount(List<String> voterIds) {
        return Math.ceilDiv(voterIds.size(), 2);
    }

    private static boolean hasVoters(RaftReplicaState state, List<String> voterIds) {
        return new TreeSet<>(state.getVoterIdsList()).equals(new TreeSet<>(voterIds));
    }

    /** Returns the lowest position that covers the logs of {@code requiredCount} recovered replicas. */
    private static @Nullable LogPosition findRecoveredBound(Stream<RaftReplicaState> states, int requiredCount) {
        return states.filter(RaftReplicaState::getRecovered)
                .map(LogPosition::of)
                .sorted()
                .skip(requiredCount - 1)
                .findFirst()
                .orElse(null);
    }

    private @Nullable LogPosition findBoundFromAll(List<String> voterIds) {
        // A history starts only once every voter has a membership record. Otherwise one that was merely slow would
        // later count as a lost disk.
        boolean isSufficient = historyKnown
                ? (hasEnoughDisks(voterIds) && getNewMachineIds(voterIds).isEmpty())
                        || (Mutation.LOST_DISKS_COUNTED.isActive()
                                && (hasLogWithCertifiedBlocks() || hasEnoughDisks(voterIds)))
                : isFirstStart() && getAnswers(voterIds).allMatch(RaftReplicaState::getDiskKept);
        return isSufficient && getSilentIds(voterIds).isEmpty() ? findLatestPosition(getAnswers(voterIds)) : null;
    }

    private boolean hasEnoughDisks(List<String> voterIds) {
        return getDisklessIds(voterIds).size() <= getMaxDisklessCount(voterIds) && hasLogWithCertifiedBlocks();
    }

    /** A machine is new until it has recorded a first start or the end of a handshake. */
    private List<String> getNewMachineIds(List<String> voterIds) {
        return voterIds.stream()
                .filter(id -> id.equals(replicaId)
                        ? ownState.getNewMachine() && !firstStartSeen && !isBounded()
                        : answers.getOrDefault(id, RaftReplicaState.getDefaultInstance())
                                .getNewMachine())
                .toList();
    }

    /**
     * Two of 4 voters can commit their successors, so the other two may know nothing of them. But 3 have first logged the
     * key set that causes the change, so 2 disks suffice while the latest key set lists exactly the voters.
     */
    private int getMaxDisklessCount(List<String> voterIds) {
        boolean votersAreFinal = getAnswers(voterIds).allMatch(RaftReplicaState::hasKeySet)
                && new TreeSet<>(GroupMesh.getMemberIds(latestKeySet)).equals(new TreeSet<>(voterIds));
        return (votersAreFinal ? voterIds.size() : voterIds.size() - 1) / 2;
    }

    private Stream<RaftReplicaState> getAnswers(List<String> voterIds) {
        return voterIds.stream().map(answers::get).filter(Objects::nonNull);
    }

    List<String> getSilentIds(List<String> voterIds) {
        return voterIds.stream()
                .filter(id -> !id.equals(replicaId) && !answers.containsKey(id))
                .toList();
    }

    private List<String> getDisklessIds(List<String> voterIds) {
        return voterIds.stream()
                .filter(id -> id.equals(replicaId)
                        ? !firstStartSeen && isDiskless(ownState)
                        : isDisklessAnswer(answers.getOrDefault(id, RaftReplicaState.getDefaultInstance())))
                .toList();
    }

    /** A host that a site recovery has replaced lacks every entry that its replacement has acknowledged. */
    private boolean isDisklessAnswer(RaftReplicaState answer) {
        return isDiskless(answer) || isFromBeforeSiteRecovery(answer);
    }

    /** A log that is still being refilled counts as lost, unless another is known to hold everything that it lacks. */
    private boolean isDiskless(RaftReplicaState state) {
        return !state.getDiskKept()
                && (!state.hasRequiredPosition()
                        || LogPosition.of(findLatestState()).isBefore(LogPosition.decode(state.getRequiredPosition())));
    }

    private static LogPosition findLatestPosition(Stream<RaftReplicaState> states) {
        return states.map(LogPosition::of).max(Comparator.naturalOrder()).orElse(LogPosition.EMPTY);
    }

    private static @Nullable LogPosition findLowest(@Nullable LogPosition first, @Nullable LogPosition second) {
        return first == null || (second != null && second.isBefore(first)) ? second : first;
    }
}
