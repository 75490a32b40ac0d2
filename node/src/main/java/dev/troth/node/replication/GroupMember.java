package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.DeclaredDisks;
import dev.troth.proto.KeySet;
import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.RaftSnapshot;
import dev.troth.proto.RaftVote;
import dev.troth.proto.RaftVoters;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.StateProbe;
import io.microraft.persistence.RestoredRaftState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A replica from the moment its disk is read: it runs the recovery handshake, and then a {@link RaftParticipant}. */
final class GroupMember {
    private static final Duration HANDSHAKE_RETRY_INTERVAL = Duration.ofMillis(50);

    /** Each answer has a key set, so answers at the short interval would take most of a narrow link from the missing entries. */
    private static final Duration CATCH_UP_RETRY_INTERVAL = Duration.ofMillis(500);

    /** The requests of a catch-up that still use the short interval. */
    private static final int FAST_CATCH_UP_REQUEST_COUNT = 100;

    /** About 3 days. It is too small for {@link #hasSiteRecoveryBetween}, so a wrong clock cannot mark a current disk as abandoned. */
    private static final int MAX_AGE_TERM_COUNT = ReplicatedLog.SITE_RECOVERY_TERM_GAP / 4;

    private static final String ABANDONED_DISK_REASON =
            "its disk is from before a site recovery, and may have blocks that the"
                    + " organization has abandoned. Move its data directory away";

    private final Environment environment;
    private final SerialExecutor executor;
    private final GroupMesh mesh;
    private final String replicaId;
    private final KeySet initialKeySet;
    private final Predicate<KeySet> signingKeyCheck;
    private final RestoredLog restored = new RestoredLog();
    private final LocalLog local;
    private final Recovery recovery;
    private final QuorumGate gate;
    private final long incarnation;
    private final long certifiedHeight;

    /** The entry of the block at {@link #certifiedHeight}, or null if the start found no such entry. */
    private final @Nullable LogPosition certifiedPosition;

    private final DeclarationRules declarationRules;
    private final BlockComparison comparison;
    private final Map<String, Long> answeredIncarnations = new TreeMap<>();
    private final Map<String, Long> handshakeTerms = new ConcurrentHashMap<>();

    /**
     * The processes to which this one passes on an operator's authorization of the first start, or null without one. It covers one
     * process of each replica, so that a replica that was cut off ever since cannot authorize a later installation.
     */
    private @Nullable Map<String, Long> authorizedIncarnations;

    /** The processes that an operator's declaration for the whole group covers: those that had asked this one by then. */
    private Map<String, Long> declaredIncarnations = Map.of();

    private DeclaredDisks declaredDisks = DeclaredDisks.DECLARED_DISKS_UNSPECIFIED;

    private volatile boolean hasMissedSiteRecovery;
    private long catchUpRequestCount;

    private @Nullable RaftParticipant participant;

    GroupMember(
            Environment environment,
            SerialExecutor executor,
            GroupMesh mesh,
            String replicaId,
            KeySet initialKeySet,
            LogOptions options,
            CommittedBlocks blocks,
            MembershipStore membership,
            long certifiedHeight,
            LongFunction<@Nullable ByteString> archiveReader,
            Predicate<KeySet> signingKeyCheck) {
        this.signingKeyCheck = signingKeyCheck;
        this.environment = environment;
        this.executor = executor;
        this.mesh = mesh;
        this.replicaId = replicaId;
        this.initialKeySet = initialKeySet;
        this.certifiedHeight = certifiedHeight;
        FailureLatch failures = new FailureLatch();
        local = new LocalLog(
                options,
                new LogStore(environment, options, failures, restored, certifiedHeight),
                membership,
                blocks,
                failures,
                archiveReader);
        certifiedPosition =
                restored.getLastHeight() >= certifiedHeight ? restored.findBlockPosition(certifiedHeight) : null;
        mesh.setKeySet(initialKeySet);
        restored.getKeySets().forEach(mesh::setKeySet);
        recovery = new Recovery(replicaId, describeState().build());
        declarationRules =
                new DeclarationRules(replicaId, recovery, local.store().getLoss());
        comparison = new BlockComparison(replicaId, recovery, executor, this::readInputsHash);
        gate = new QuorumGate(environment.getRandom());
        incarnation = environment.getRandom().nextLong();
        executor.execute(this::requestAnswers);
    }

    /** Returns null until the handshake has ended. */
    @Nullable
    RaftParticipant getParticipant() {
        return participant;
    }

    void receiveRecoveryProbe(String senderId, StateProbe probe) {
        if (!probe.hasState()) {
            answerRecovery(senderId, probe);
        } else if (probe.getNonce() == incarnation && !recovery.isRecovered()) {
            handshakeTerms.put(senderId, (long) probe.getState().getTerm());
            if (showsMissedSiteRecovery(probe.getState())) {
                hasMissedSiteRecovery = true;
                return;
            }
            hasMissedSiteRecovery &= probe.getState().getDeclaredDisks() != DeclaredDisks.DECLARED_DISKS_ALL;
            if (hasMissedSiteRecovery) {
                return;
            }
            recovery.addAnswer(senderId, probe.getState());
            comparison.recordReply(senderId, probe);
            if (recovery.isFirstStart()) {
                local.membership().saveMemberDirectory();
                local.store().clearLoss();
            }
            if (isCoveredBy(probe.getState().getDeclaredDisks()) && recovery.hasLogWithCertifiedBlocks()) {
                recovery.declareBound(findDeclaredPosition());
            }
        }
    }

    static boolean hasSiteRecoveryBetween(long earlierTerm, long laterTerm) {
        return laterTerm - earlierTerm > ReplicatedLog.SITE_RECOVERY_TERM_GAP / 2;
    }

    /** Any thread may call this. */
    long getHandshakeTerm(String memberId) {
        return handshakeTerms.getOrDefault(memberId, Long.MAX_VALUE);
    }

    /** Any thread may call this. */
    boolean hasMissedSiteRecovery() {
        return hasMissedSiteRecovery;
    }

    /** A restored backup gets the group's term when it joins, and keeps it if its abandoned blocks then halt it. */
    long readInitialTerm(LongUnaryOperator leaderTermReader) {
        long term = local.store().getVote().getTerm();
        boolean mayHaveAbandonedBlocks = certifiedHeight > 0
                && hasSiteRecoveryBetween(0, term)
                && hasSiteRecoveryBetween(leaderTermReader.applyAsLong(certifiedHeight), term);
        return mayHaveAbandonedBlocks ? 0 : term;
    }

    /** A data directory without a term is empty, or was restored from a backup. */
    private boolean showsMissedSiteRecovery(RaftReplicaState answer) {
        int ownTerm = local.store().getVote().getTerm();
        return certifiedHeight > 0
                && ownTerm > 0
                && hasSiteRecoveryBetween(ownTerm, answer.getTerm())
                && answer.getDeclaredDisks() != DeclaredDisks.DECLARED_DISKS_ALL;
    }

    private boolean isCoveredBy(DeclaredDisks disks) {
        return disks == DeclaredDisks.DECLARED_DISKS_ALL
                || (disks == DeclaredDisks.DECLARED_DISKS_KEPT && recovery.hasIntactLog());
    }

    /** Any thread may call this. */
    LogVerifier createVerifier() {
        return local.store().createVerifier();
    }

    /** Any thread may call this. */
    long getMinSyncMicros() {
        return local.store().getMinSyncMicros();
    }

    void rewriteLog() {
        local.store().rewriteLog(getContents(), local.archiveReader());
    }

    private LogContents getContents() {
        return participant == null ? restored.getContents() : participant.getContents();
    }

    /** Returns an empty string if the log has no block at {@code height}. */
    private ByteString readInputsHash(long height) {
        ByteString block = getContents().readBlock(height);
        return block == null ? ByteString.EMPTY : Hashes.hashInputs(block);
    }

    boolean followsDeclaration() {
        return recovery.followsDeclaration();
    }

    BlockComparison getComparison() {
        return comparison;
    }

    void enableMirroring() {
        local.store().enableMirroring();
    }

    /** Returns why no declaration may use this disk, or null. */
    @Nullable
    String findAbandonedDiskRefusal() {
        return hasMissedSiteRecovery && !recovery.isRecovered() ? ABANDONED_DISK_REASON : null;
    }

    DeclarationRules getDeclarationRules() {
        return declarationRules;
    }

    /**
     * The replica still waits for the entries that an answer shows to be committed. One that has lost its log waits for the most
     * recent one that remains, or continues from its archive if that is further. Requires that the {@link DeclarationRules} allow it.
     */
    void declareDiskIntact(LongUnaryOperator leaderTermReader) {
        declareDiskIntact(leaderTermReader, recovery.getLatestVoters().ids());
    }

    private void declareDiskIntact(LongUnaryOperator leaderTermReader, List<String> voterIds) {
        if (recovery.isRecovered() || recovery.hasIntactLog() || recovery.hasLogWithCertifiedBlocks()) {
            recovery.declareBound(findDeclaredPosition());
        } else {
            replaceLogWithArchive(Math.toIntExact(leaderTermReader.applyAsLong(certifiedHeight)), voterIds);
            recovery.declareBound(restored.getLastPosition());
        }
    }

    private LogPosition findDeclaredPosition() {
        return recovery.isRecovered() || recovery.hasIntactLog()
                ? recovery.findCommittedPosition()
                : LogPosition.of(recovery.findLatestState());
    }

    /** Passes a declaration on to the other members' running processes. */
    void declareOtherDisks(DeclaredDisks disks) {
        declaredDisks = disks;
        declaredIncarnations = Map.copyOf(answeredIncarnations);
    }

    /** Returns why {@link #recoverSite} would be unsafe, or null. {@code unarchivedHeaders} has each peer's last header, unless the archive has it. */
    @Nullable
    String findSiteRefusal(Map<String, BlockHeader> unarchivedHeaders) {
        String refusal = declarationRules.findSiteRefusal(mesh.getKeySet(), lacksSigningKey());
        if (refusal != null) {
            return refusal;
        }
        // Otherwise the archive replaces the log.
        boolean continuesLog = recovery.hasLogWithCertifiedBlocks();
        for (var entry : unarchivedHeaders.entrySet()) {
            long height = entry.getValue().getHeight();
            ByteString hash = height > certifiedHeight && continuesLog ? readInputsHash(height) : ByteString.EMPTY;
            // A block has a random salt and its leader's term, so equal inputs imply an equal log up to that height.
            if (hash.isEmpty() || !hash.equals(entry.getValue().getInputsHash())) {
                return entry.getKey() + " has received a block at height=" + height
                        + " that this replica lacks (it ends at height="
                        + (continuesLog ? restored.getLastHeight() : certifiedHeight)
                        + "), so continuing would begin a second history. Restore a disk or a backup that has this block."
                        + " If none exists, the other organizations must run `troth organization retire`";
            }
        }
        return null;
    }

    /** Makes all members continue from this replica's history. Requires that {@link #findSiteRefusal} allows it. */
    void recoverSite(LongUnaryOperator leaderTermReader, LongUnaryOperator blockTimeReader) {
        long knownTerm = Math.max(
                Math.max(recovery.getHighestTerm(), local.store().getVote().getTerm()),
                leaderTermReader.applyAsLong(certifiedHeight));
        // A lost earlier recovery may have started from the same term. A term for each second outranks the elections
        // since then.
        long ageSeconds = (environment.getWallMillis() - blockTimeReader.applyAsLong(certifiedHeight)) / 1_000;
        long term = knownTerm + ReplicatedLog.SITE_RECOVERY_TERM_GAP + Math.clamp(ageSeconds, 0, MAX_AGE_TERM_COUNT);
        local.store()
                .writeVote(RaftVote.newBuilder()
                        .setTerm(Math.toIntExact(term))
                        .setCandidateId(replicaId)
                        .build());
        KeySet keySet = mesh.getKeySet();
        declareDiskIntact(
                leaderTermReader,
                declarationRules.usesMembersAsVoters(keySet)
                        ? GroupMesh.getMemberIds(keySet)
                        : recovery.getLatestVoters().ids());
        declareOtherDisks(DeclaredDisks.DECLARED_DISKS_ALL);
    }

    void authorizeFirstStart() {
        if (!recovery.isHistoryKnown()) {
            authorizedIncarnations = new TreeMap<>();
        }
        authorizeOwnFirstStart();
    }

    void authorizeOwnFirstStart() {
        if (!recovery.isHistoryKnown()) {
            recovery.authorizeFirstStart();
        }
    }

    void tick() {
        local.store().sealFullSegment();
        local.store().retireSegments();
        if (participant != null) {
            participant.tick();
            local.membership().saveMemberDirectory();
        }
    }

    /** Reacts to the task that has just run. */
    void advance() {
        LogPosition minimumPosition = recovery.getMinimumPosition();
        if (minimumPosition == null) {
            return;
        }
        if (participant == null) {
            participant = startParticipant();
        }
        participant.advance();
        recovery.observeOwnPosition(participant.getLastPosition());
        if (recovery.isRecovered()) {
            local.store().clearLoss();
        } else {
            local.store().getLoss().setRequiredPosition(minimumPosition);
        }
    }

    LogStatus getStatus() {
        long term = local.store().getVote().getTerm();
        String leaderId = participant == null ? null : participant.getLeaderId();
        KeySet keySet = mesh.getKeySet();
        String waitReason = "";
        if (leaderId == null && !mesh.isMember(replicaId)) {
            waitReason = "waiting for a key set change, because key epoch " + keySet.getEpoch() + " does not list "
                    + replicaId;
        } else if (findAbandonedDiskRefusal() != null) {
            waitReason = "waiting for an operator, because " + ABANDONED_DISK_REASON;
        } else if (!recovery.isRecovered()) {
            waitReason = recovery.describeWait(local.store().getLoss().isCorruption(), leaderId != null);
        }
        ReplicaRole role =
                replicaId.equals(leaderId) ? ReplicaRole.REPLICA_ROLE_LEADER : ReplicaRole.REPLICA_ROLE_FOLLOWER;
        return new LogStatus(
                waitReason.isEmpty() ? role : ReplicaRole.REPLICA_ROLE_RECOVERING,
                term,
                leaderId,
                local.blocks().getHeight(),
                waitReason,
                participant == null ? List.of() : participant.getCommittedVoterIds());
    }

    /** Keeps asking after the handshake has ended, because later answers can lower an unreachable minimum position. */
    private void requestAnswers() {
        if (recovery.isRecovered()) {
            return;
        }
        TreeSet<String> targetIds = new TreeSet<>(recovery.getVoterIds());
        targetIds.addAll(GroupMesh.getMemberIds(mesh.getKeySet()));
        StateProbe request = StateProbe.newBuilder()
                .setNonce(incarnation)
                .setComparedHeight(comparison.getRequestedHeight())
                .build();
        targetIds.forEach(targetId -> mesh.send(targetId, GroupChannel.RECOVERY, request.toByteString()));
        catchUpRequestCount = recovery.isCatchingUp() ? catchUpRequestCount + 1 : 0;
        executor.schedule(
                catchUpRequestCount > FAST_CATCH_UP_REQUEST_COUNT ? CATCH_UP_RETRY_INTERVAL : HANDSHAKE_RETRY_INTERVAL,
                this::requestAnswers);
    }

    private void answerRecovery(String senderId, StateProbe request) {
        Long previous = answeredIncarnations.put(senderId, request.getNonce());
        if (previous == null || previous != request.getNonce()) {
            gate.startGeneration();
            if (participant != null) {
                participant.repeatRequests();
            }
        }
        // The requester will wait for the reported position, so it must not be one that a power loss takes back.
        local.store().flush();
        RaftReplicaState.Builder state = describeState()
                .setRecovered(recovery.isRecovered())
                .setWasDeclared(recovery.isDeclared())
                .setVotersSettled(participant != null && participant.hasSettledVoters())
                .setLacksSigningKey(!recovery.isRecovered() && lacksSigningKey());
        if (participant != null && participant.hasLedCurrentTerm()) {
            state.addAllLeaderCommittedVoterIds(participant.getCommittedVoterIds());
        }
        if (authorizedIncarnations != null && !recovery.isRecovered()) {
            long authorized = authorizedIncarnations.computeIfAbsent(senderId, _ -> request.getNonce());
            state.setFirstStartAuthorized(authorized == request.getNonce());
        }
        if (Long.valueOf(request.getNonce()).equals(declaredIncarnations.get(senderId))) {
            state.setDeclaredDisks(declaredDisks);
        }
        StateProbe.Builder reply = request.toBuilder().setState(state);
        if (request.getComparedHeight() > 0) {
            reply.setComparedInputsHash(readInputsHash(request.getComparedHeight()));
        }
        mesh.send(senderId, GroupChannel.RECOVERY, reply.build().toByteString());
    }

    private boolean lacksSigningKey() {
        return !signingKeyCheck.test(recovery.getLatestKeySet());
    }

    private RaftReplicaState.Builder describeState() {
        RaftReplicaState.Builder state = participant == null ? describeRestoredState() : participant.describeState();
        LogLoss loss = local.store().getLoss();
        LogPosition requiredPosition = loss.findRequiredPosition();
        if (requiredPosition != null) {
            state.setRequiredPosition(requiredPosition.encode());
        }
        LogPosition committedPosition = participant != null && local.blocks().getHeight() >= certifiedHeight
                ? participant.getCommittedPosition()
                : certifiedPosition;
        if (committedPosition != null) {
            state.setCommittedPosition(committedPosition.encode());
        }
        // A data directory of release 0.1.0 has a log and no membership record.
        boolean hasData = local.membership().hasDataCopy() || state.getLastLogIndex() > 0;
        return state.setRecordedVoters(local.membership().getVoters().encode())
                .setDiskKept(hasData && !loss.isRecorded())
                .setNewMachine(!hasData && !local.membership().hasHostCopy())
                .setHasArchive(certifiedHeight > 0)
                .setCertifiedHeight(certifiedHeight)
                .setLastLogHeight(participant == null ? restored.getLastHeight() : participant.getLastHeight())
                .setKeySet(mesh.getKeySet());
    }

    private RaftReplicaState.Builder describeRestoredState() {
        return RaftReplicaState.newBuilder()
                .setTerm(local.store().getVote().getTerm())
                .setLastLogTerm(restored.getLastPosition().term())
                .setLastLogIndex(restored.getLastPosition().index())
                .addAllVoterIds(restored.getVoterIds(GroupMesh.getMemberIds(initialKeySet)));
    }

    /** Makes the archive a snapshot that is more recent than every log, so that each replica installs it and fetches the blocks. */
    private void replaceLogWithArchive(int leaderTerm, List<String> voterIds) {
        int term = 1
                + Math.max(
                        leaderTerm,
                        Math.max(
                                recovery.getHighestTerm(),
                                local.store().getVote().getTerm()));
        long lastIndex = recovery.getStates().values().stream()
                .mapToLong(RaftReplicaState::getLastLogIndex)
                .max()
                .orElseThrow();
        int interval = local.options().snapshotInterval();
        long index = Math.ceilDiv(lastIndex + certifiedHeight, interval) * interval;
        KeySet keySet = mesh.getKeySet();
        RaftSnapshot manifest = RaftSnapshot.newBuilder()
                .setIndex(index)
                .setTerm(term)
                .setVotersIndex(index)
                .setVoters(RaftVoters.newBuilder().addAllIds(voterIds))
                .setArchivedHeight(certifiedHeight)
                .setHeight(certifiedHeight)
                .addAllKeySets(keySet.getEpoch() == 0 ? List.of() : List.of(keySet))
                .build();
        local.store()
                .writeVote(RaftVote.newBuilder()
                        .setTerm(term)
                        .setCandidateId(replicaId)
                        .build());
        local.store().saveSnapshot(manifest, /* installed= */ true);
        restored.installSnapshot(manifest);
    }

    private RaftParticipant startParticipant() {
        local.membership().save(recovery.getLatestVoters());
        // The replica may have voted in this term. A vote for itself, which no candidacy uses, prevents a second one.
        int highestTerm = recovery.getHighestTerm();
        if (highestTerm >= local.store().getVote().getTerm()) {
            local.store()
                    .writeVote(RaftVote.newBuilder()
                            .setTerm(highestTerm)
                            .setCandidateId(replicaId)
                            .build());
        }
        RestoredRaftState state = restored.toRaftState(
                replicaId,
                GroupMesh.getMemberIds(initialKeySet),
                local.store().getVote(),
                local.options().batchBytes());
        restored.clear();
        return new RaftParticipant(environment, executor, mesh, local, recovery, gate, initialKeySet, state);
    }
}
