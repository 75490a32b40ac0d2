package dev.troth.node.deployment;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.AttestationTally;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.key.KeyHistoryStore;
import dev.troth.ledger.key.MembershipChallenge;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.Organization;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.Json;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the replicas of one organization of a cluster directory for their status. Like the SDKs, it sends a token only after a
 * majority has attested the members, and never to a former member. Thread-safe. See journal/sdk-trust-anchors.md.
 */
final class MemberStatusClient implements AutoCloseable {
    private static final Duration VALIDITY = Duration.ofSeconds(30);

    private final Federation federation;
    private final Organization organization;
    private final List<String> urls;
    private final KeyHistoryStore store;

    // Guarded by this.
    private KeyHistory history;
    private StatusClient client;
    private long expiryNanos = System.nanoTime();
    /** Empty if the last check found a majority. */
    private String unconfirmedReason = "the members have not been checked";

    MemberStatusClient(Cluster cluster, Federation federation, Organization organization) {
        this.federation = federation;
        this.organization = organization;
        urls = cluster.getOrganization(organization.getId()).getUrls();
        store = new KeyHistoryStore(cluster.getDirectory(), federation, organization.getId());
        try {
            history = KeyHistory.verify(federation, organization.getId(), List.of());
        } catch (VerificationException e) {
            throw new DeploymentException(cluster.getFederationFile() + " is invalid", e);
        }
        client = new StatusClient(organization.getCaCertificate());
    }

    /** Call it before each series of {@link #fetchStatus}. It asks nobody while a confirmation is valid, and never fails. */
    synchronized CompletableFuture<Void> confirmMembers() {
        return System.nanoTime() - expiryNanos < 0 ? CompletableFuture.completedFuture(null) : new Check().start();
    }

    /** Without a confirmation, it sends none of {@code tokens}, and learns only what a recovering replica waits for. */
    synchronized CompletableFuture<ReplicaStatus> fetchStatus(String url, List<String> tokens) {
        return unconfirmedReason.isEmpty()
                ? client.fetchStatus(url, tokens)
                : client.fetchPublicStatus(url, "the token was not sent, because " + unconfirmedReason);
    }

    @Override
    public synchronized void close() {
        client.close();
    }

    /** Sends one nonce to every known URL. Guarded by the enclosing instance. */
    private final class Check {
        private final long startNanos = System.nanoTime();
        private final String nonce = UUID.randomUUID().toString();
        private final AttestationTally tally = new AttestationTally(
                new MembershipChallenge(federation.getId(), organization.getId(), nonce), history, store);
        private final Set<String> askedUrls = new HashSet<>();
        private final CompletableFuture<Void> result = new CompletableFuture<>();
        private int pendingCount;

        CompletableFuture<Void> start() {
            continueCheck();
            return result;
        }

        private void continueCheck() {
            var keySet = tally.getHistory().getLatestKeySet();
            List<String> newUrls = Stream.concat(
                            urls.stream(), keySet.getMembersList().stream().map(Member::getUrl))
                    .filter(askedUrls::add)
                    .toList();
            pendingCount += newUrls.size();
            if (tally.hasMajority() || pendingCount == 0) {
                finishCheck();
                return;
            }
            for (String url : newUrls) {
                var _ = client.requestMembershipProof(url, nonce, keySet.getEpoch())
                        .whenCompleteAsync((response, _) -> onResponse(response), Thread::startVirtualThread);
            }
        }

        /** {@code response} is null if the request has failed. */
        private void onResponse(@Nullable HttpResponse<byte[]> response) {
            synchronized (MemberStatusClient.this) {
                if (result.isDone()) {
                    return;
                }
                pendingCount--;
                try {
                    if (response != null) {
                        countResponse(response);
                    }
                } catch (ApiException | VerificationException _) {
                    // An invalid proof counts as no answer, which the shortfall reports.
                } finally {
                    continueCheck();
                }
            }
        }

        private void countResponse(HttpResponse<byte[]> response) throws VerificationException {
            if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                tally.addProof(Json.parse(response.body(), MembershipProof.newBuilder())
                        .build());
            }
        }

        private void finishCheck() {
            Set<String> formerMemberIds = tally.getHistory().listFormerMemberIds();
            if (!formerMemberIds.equals(history.listFormerMemberIds())) {
                // The previous client may have a connection to a removed replica.
                client.close();
                client = new StatusClient(organization.getCaCertificate(), formerMemberIds);
            }
            history = tally.getHistory();
            unconfirmedReason = tally.hasMajority() ? store.retryWrites() : tally.describeShortfall();
            expiryNanos = startNanos + (unconfirmedReason.isEmpty() ? VALIDITY.toNanos() : 0);
            result.complete(null);
        }
    }
}
