package dev.troth.node.replica.admin;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReceptionReport;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Continues an organization that has lost a majority of its disks from this replica, if every peer confirms that it has seen no other
 * history. See journal/site-recovery.md.
 *
 * @param initialHeight the highest certified block with which this replica started
 */
public record SiteRecovery(
        Federation federationFile, BlockHistory history, long initialHeight, PeerStreams peers, ReplicatedLog log) {
    /** Fails with an {@code ApiException} and changes nothing, or else runs {@code beforeEffect} first. */
    CompletableFuture<Void> recoverSite(Runnable beforeEffect) {
        return log.checkSiteRecovery().thenCompose(_ -> {
            List<String> peerIds = listPeerIds();
            return peers.surveyPeers(peerIds)
                    .thenCompose(reports -> removeArchivedHeaders(extractHeaders(peerIds, reports)))
                    .thenCompose(headers -> log.recoverSite(headers, beforeEffect));
        });
    }

    /**
     * Fails if this replica has lost its disk, and a peer has a block beyond every member that has answered. A silent peer
     * prevents nothing, because one of release 0.3.0 never answers.
     */
    CompletableFuture<Void> checkDiskDeclaration() {
        return log.getRemainingHeight()
                .thenCompose(heightBeforeSurvey -> heightBeforeSurvey == 0
                        ? CompletableFuture.allOf()
                        : peers.collectReceptionReports()
                                .thenCompose(reports -> log.getRemainingHeight()
                                        .thenAccept(height -> requireNoLaterBlock(parseHeaders(reports), height))));
    }

    private static void requireNoLaterBlock(Map<String, BlockHeader> headers, long remainingHeight) {
        headers.forEach((peerId, header) -> {
            if (remainingHeight > 0 && header.getHeight() > remainingHeight) {
                throw createRefusal(
                        peerId + " has received a block at height=" + header.getHeight()
                                + ", and the replicas that have answered end at height=" + remainingHeight
                                + ", so this declaration would begin a second history. Start the other members, or restore a backup"
                                + " that has this block. If none exists, the other organizations must run `troth organization retire`");
            }
        });
    }

    /** A block that cannot be read fails with {@code UNAVAILABLE}, because it is no sign of another history. */
    private CompletableFuture<Map<String, BlockHeader>> removeArchivedHeaders(Map<String, BlockHeader> headers) {
        Map<String, BlockHeader> remaining = new ConcurrentSkipListMap<>(headers);
        CompletableFuture<?>[] reads = headers.entrySet().stream()
                .filter(entry ->
                        entry.getValue().getHeight() > 0 && entry.getValue().getHeight() <= initialHeight)
                .map(entry -> CompletableFuture.runAsync(
                        () -> remaining.remove(
                                entry.getKey(), readHeader(entry.getValue().getHeight())),
                        history.selectExecutor(entry.getValue().getHeight(), log.getExecutor())))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(reads).thenApply(_ -> remaining);
    }

    private BlockHeader readHeader(long height) {
        return Certificates.getTrustedHeader(history.readBlock(height).getCertificate());
    }

    private List<String> listPeerIds() {
        ChainState state = history.getChainState();
        if (state == null || state.getHeight() < initialHeight) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "the replica is still executing its archive, up to height=" + initialHeight);
        }
        InboxState inbox = state.getInboxState();
        for (Organization listed : federationFile.getOrganizationsList()) {
            if (KeySets.findInitialKeySet(inbox.getFederation(), listed.getId()) == null) {
                throw createRefusal(
                        "the federation file lists " + listed.getId() + ", which a lost block may have admitted,"
                                + " and which cannot be asked. If its status shows received_count=0 for this organization, restart"
                                + " this replica with a file that omits it");
            }
        }
        // Lost blocks can still have sent an outcome to a peer that is only RETIRING.
        return inbox.getFederation().getOrganizationsList().stream()
                .map(Organization::getId)
                .filter(id -> inbox.hasPeer(id) && !peers.isFullyRetired(id))
                .toList();
    }

    private static Map<String, BlockHeader> extractHeaders(List<String> peerIds, Map<String, ReceptionReport> reports) {
        List<String> connectedIds = reports.entrySet().stream()
                .filter(entry -> entry.getValue().getReachability() == Reachability.REACHABILITY_REACHABLE)
                .map(Map.Entry::getKey)
                .toList();
        if (!connectedIds.isEmpty()) {
            throw createRefusal(
                    String.join(", ", connectedIds) + " can still reach a running majority of this organization,"
                            + " so the other replicas are cut off and not lost. Repair the link, or turn them off");
        }
        List<String> silentIds = peerIds.stream()
                .filter(id -> reports.getOrDefault(id, ReceptionReport.getDefaultInstance())
                                .getReachability()
                        != Reachability.REACHABILITY_UNREACHABLE)
                .toList();
        if (!silentIds.isEmpty()) {
            throw createRefusal(
                    String.join(", ", silentIds) + " did not confirm what it has received, and may hold a block that"
                            + " this replica lacks. A peer answers if it has a majority, runs release 0.4.0 or later, has not retired this"
                            + " organization, and its leader is directly reachable. If it never will, the other organizations must run"
                            + " `troth organization retire`");
        }
        return parseHeaders(reports);
    }

    private static Map<String, BlockHeader> parseHeaders(Map<String, ReceptionReport> reports) {
        Map<String, BlockHeader> headers = new TreeMap<>();
        reports.forEach((peerId, report) -> {
            try {
                if (report.hasLastCertificate()) {
                    headers.put(peerId, Certificates.parseHeader(report.getLastCertificate()));
                }
            } catch (VerificationException exception) {
                throw createRefusal(peerId + " sent a malformed last_certificate: " + exception.getMessage());
            }
        });
        return headers;
    }

    private static ApiException createRefusal(String reason) {
        return ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_STATE, "the site cannot be recovered: " + reason);
    }
}
