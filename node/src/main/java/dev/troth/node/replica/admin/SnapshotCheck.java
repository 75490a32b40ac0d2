package dev.troth.node.replica.admin;

import dev.troth.ledger.key.Certificates;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replication.LogStatus;
import dev.troth.node.replication.RemainingHistory;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReceptionReport;
import dev.troth.proto.ReplicaRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a peer's proof that a kept disk is a snapshot. It surveys the peers while the replica waits for an operator, so a
 * declaration seldom waits for them, and a proof outlasts its peer's outage. Thread-safe.
 */
public final class SnapshotCheck {
    /** In ticks of 100 ms. Most restarts end earlier, and cause no survey. */
    private static final int FIRST_SURVEY_TICK = 10;

    private static final int SURVEY_INTERVAL_TICKS = 50;

    /** A block that {@code peerId} has received, and that a member has signed. */
    record ReceivedBlock(String peerId, BlockHeader header) {}

    private final PeerStreams peers;
    private final ReplicatedLog log;

    // Guarded by this.
    private long waitTickCount;
    /** Before this tick, the last survey that every peer answered is recent. */
    private long expiryTick;

    private @Nullable ReceivedBlock latestBlock;

    public SnapshotCheck(PeerStreams peers, ReplicatedLog log) {
        this.peers = peers;
        this.log = log;
    }

    /** Call it every 100 ms. */
    public synchronized void onTick() {
        LogStatus status = log.getStatus();
        if (status.role() != ReplicaRole.REPLICA_ROLE_RECOVERING
                || !status.voterIds().isEmpty()) {
            expiryTick = 0;
        } else if (++waitTickCount % SURVEY_INTERVAL_TICKS == FIRST_SURVEY_TICK) {
            // Without a majority, the replica waits for members and not for an operator.
            var _ = log.checkDiskDeclaration(/* acceptsDataLoss= */ true)
                    .thenAccept(result -> result.filter(remaining -> remaining.hasKeptDisk() && remaining.hasMajority())
                            .ifPresent(remaining -> {
                                var _ = surveyPeers(remaining.keySet());
                            }));
        }
    }

    /** Returns the highest block that a peer has proved. It first asks again, unless every peer has answered within 5 s. */
    synchronized CompletableFuture<Optional<ReceivedBlock>> findLatestBlock(RemainingHistory remaining) {
        return waitTickCount < expiryTick
                ? CompletableFuture.completedFuture(Optional.ofNullable(latestBlock))
                : surveyPeers(remaining.keySet());
    }

    private synchronized CompletableFuture<Optional<ReceivedBlock>> surveyPeers(KeySet keySet) {
        long startTick = waitTickCount;
        return peers.collectReceptionReports(keySet.getEpoch())
                .thenApply(reports -> recordReports(reports, keySet, startTick));
    }

    /** Only a current key counts, so that no faulty peer can refuse a declaration, even with leaked keys that are retired. */
    private synchronized Optional<ReceivedBlock> recordReports(
            Map<String, ReceptionReport> reports, KeySet keySet, long startTick) {
        reports.forEach((peerId, report) -> {
            for (Certificate certificate : List.of(report.getLastCertificate(), report.getEpochEnd())) {
                if (certificate.getLaterHeadersCount() == 0 && Certificates.hasSignerIn(certificate, keySet)) {
                    BlockHeader header = Certificates.getTrustedHeader(certificate);
                    if (latestBlock == null
                            || header.getHeight() > latestBlock.header().getHeight()) {
                        latestBlock = new ReceivedBlock(peerId, header);
                    }
                }
            }
        });
        if (reports.size() == peers.getPeerStatuses().size()) {
            expiryTick = startTick + SURVEY_INTERVAL_TICKS;
        }
        return Optional.ofNullable(latestBlock);
    }
}
