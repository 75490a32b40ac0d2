package dev.troth.node.replica.admin;

import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replication.RemainingHistory;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReceptionReport;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * Continues an organization that has lost a majority of its disks from this replica, if every peer confirms that it has seen no other
 * history. See journal/site-recovery.md.
 *
 * @param initialHeight the highest certified block with which this replica started
 */
public record SiteRecovery(
        Federation federationFile,
        BlockHistory history,
        long initialHeight,
        PeerStreams peers,
        ReplicatedLog log,
        SnapshotCheck snapshotCheck) {
    /**
     * Fails with an {@code ApiException} and changes nothing, or else calls {@code beforeEffect} first, with those of
     * {@code lostPeerIds} that have not answered. The caller must retire them.
     */
    CompletableFuture<Void> recoverSite(List<String> lostPeerIds, Consumer<List<String>> beforeEffect) {
        return log.checkSiteRecovery().thenCompose(_ -> {
            List<String> peerIds = listPeerIds();
            return peers.surveyPeers(peerIds).thenCompose(reports -> {
                requireNoConnectedPeer(reports);
                requireAnswers(
                        peerIds.stream()
                                .filter(id -> reports.containsKey(id)
                                        && reports.get(id).getReachability() != Reachability.REACHABILITY_UNREACHABLE)
                                .toList(),
                        /* lostPeerIds= */ List.of());
                List<String> silentIds = listSilentIds(peerIds, reports);
                requireAnswers(silentIds, lostPeerIds);
                return removeArchivedHeaders(parseHeaders(reports))
                        .thenCompose(headers -> log.recoverSite(headers, () -> beforeEffect.accept(silentIds)));
            });
        });
    }

    /**
     * Fails if this replica is recovering, and a peer holds or, beside a lost disk, may hold a block that the members lack. Otherwise returns those of
     * {@code lostPeerIds} that the caller must retire.
     */
    CompletableFuture<List<String>> checkDiskDeclaration(boolean acceptsDataLoss, List<String> lostPeerIds) {
        return log.checkDiskDeclaration(acceptsDataLoss).thenCompose(beforeSurvey -> {
            if (beforeSurvey.isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
            }
            if (beforeSurvey.get().hasKeptDisk()) {
                return snapshotCheck
                        .findLatestBlock(beforeSurvey.get())
                        .thenCompose(latest -> latest.map(block -> checkKeptDisk(acceptsDataLoss, block))
                                .orElseGet(() -> CompletableFuture.completedFuture(null)))
                        .thenApply(_ -> List.<String>of());
            }
            return peers.collectReceptionReports(beforeSurvey.get().keySet().getEpoch())
                    .thenCompose(reports -> log.checkDiskDeclaration(acceptsDataLoss)
                            .thenApply(remaining -> remaining.isEmpty()
                                    ? List.<String>of()
                                    : checkReports(reports, remaining.get(), lostPeerIds)));
        });
    }

    private CompletableFuture<Void> checkKeptDisk(boolean acceptsDataLoss, SnapshotCheck.ReceivedBlock block) {
        long height = block.header().getHeight();
        return log.checkDiskDeclaration(acceptsDataLoss).thenCompose(remaining -> {
            if (remaining.isEmpty() || height <= remaining.get().certifiedHeight()) {
                return CompletableFuture.completedFuture(null);
            }
            requireHeight(block.peerId(), block.header(), remaining.get());
            return log.findConflictingReplica(block.header()).thenAccept(replicaId -> {
                if (replicaId.isPresent()) {
                    throw createForkRefusal(
                            block.peerId(),
                            height,
                            "the most recent log, at " + replicaId.get() + ", has another block there");
                }
            });
        });
    }

    private static void requireHeight(String peerId, BlockHeader header, RemainingHistory remaining) {
        if (header.getHeight() > remaining.lastHeight()) {
            throw createForkRefusal(
                    peerId,
                    header.getHeight(),
                    "the replicas that have answered end at height=" + remaining.lastHeight());
        }
    }

    private static ApiException createForkRefusal(String peerId, long height, String contradiction) {
        return createRefusal(peerId + " has received a block at height=" + height + ", and " + contradiction
                + ", so this declaration would begin a second history. Start the other members, or restore a backup"
                + " that has this block. If none exists, the other organizations must run `troth organization retire`");
    }

    private List<String> checkReports(
            Map<String, ReceptionReport> reports, RemainingHistory remaining, List<String> lostPeerIds) {
        Map<String, BlockHeader> headers = parseHeaders(reports);
        headers.forEach((peerId, header) -> requireHeight(peerId, header, remaining));
        if (!remaining.mayLackBlocks()) {
            return List.of();
        }
        if (peers.lacksAdmittedOrganizations()) {
            throw createRefusal(
                    "the log has admitted an organization that this replica's federation file lacks, and which"
                            + " it therefore cannot ask. Restart it with a file that lists every admitted organization");
        }
        // The end of a log can be uncommitted, and a replica without that log cannot compare it.
        long certifiedHeight = Math.max(remaining.certifiedHeight(), peers.getMaxReportedHeight());
        headers.forEach((peerId, header) -> {
            if (header.getHeight() > certifiedHeight) {
                throw createRefusal(peerId + " has received a block at height=" + header.getHeight()
                        + ", and the replicas that have answered end at certified_height=" + certifiedHeight
                        + ", so their logs may have another block there. `troth replica recover-site` for the"
                        + " replica with the most recent log compares the two");
            }
        });
        List<String> silentIds = listSilentIds(
                peers.getPeerStatuses().stream()
                        .map(PeerStatus::getOrganizationId)
                        .toList(),
                reports);
        requireAnswers(silentIds, lostPeerIds);
        return silentIds;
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

    private static void requireNoConnectedPeer(Map<String, ReceptionReport> reports) {
        List<String> connectedIds = reports.entrySet().stream()
                .filter(entry -> entry.getValue().getReachability() == Reachability.REACHABILITY_REACHABLE)
                .map(Map.Entry::getKey)
                .toList();
        if (!connectedIds.isEmpty()) {
            throw createRefusal(
                    String.join(", ", connectedIds) + " can still reach a running majority of this organization,"
                            + " so the other replicas are cut off and not lost. Repair the link, or turn them off");
        }
    }

    private static List<String> listSilentIds(List<String> peerIds, Map<String, ReceptionReport> reports) {
        return peerIds.stream().filter(id -> !reports.containsKey(id)).toList();
    }

    /** Fails unless each of {@code silentIds} is in {@code lostPeerIds}, and can be retired. */
    private void requireAnswers(List<String> silentIds, List<String> lostPeerIds) {
        List<String> requiredIds =
                silentIds.stream().filter(id -> !lostPeerIds.contains(id)).toList();
        if (!requiredIds.isEmpty()) {
            throw createRefusal(
                    String.join(", ", requiredIds) + " did not confirm what it has received, and may hold a block that"
                            + " this replica lacks. A peer answers if it has a majority, runs release 0.4.0 or later, has not retired this"
                            + " organization, and its leader is directly reachable. Repeat the command then. If it never will,"
                            + " --retire-lost-peer continues without it, and retires it permanently as `troth organization retire` does");
        }
        ChainState state = history.getChainState();
        Rules rules = state == null ? Rules.decode(federationFile.getRulesVersion()) : state.getRules();
        if (!silentIds.isEmpty() && !rules.has(Feature.RETIREMENT)) {
            throw createRefusal("lost_peer_ids requires rules version 4, and this replica knows of version "
                    + rules.encode()
                    + ". If the organization has activated it, run `troth replica recover-site` for the"
                    + " survivor. Otherwise " + String.join(", ", silentIds) + " must answer");
        }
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
