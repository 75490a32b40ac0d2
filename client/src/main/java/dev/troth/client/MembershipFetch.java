package dev.troth.client;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.AttestationTally;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.key.KeyHistoryStore;
import dev.troth.ledger.key.MembershipChallenge;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.proto.MembershipGrpc;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.ProveMembershipRequest;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Sends one nonce, and no token, to one replica. If that replica is slow or has no majority, it asks the client's other URLs
 * and the latest members that it knows, and combines their answers. Thread-safe; it calls gRPC without its lock.
 */
final class MembershipFetch {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;

    record Context(
            Federation federation,
            String organizationId,
            KeyHistoryStore store,
            List<URI> urls,
            ChannelFactory factory,
            Consumer<MembershipProof> proofListener) {
        /** Returns an empty string if the server's certificate names no replica of this organization, as a proxy's. */
        String readReplicaId(CallCredentials.RequestInfo request) {
            SSLSession session =
                    Objects.requireNonNull(request.getTransportAttrs().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
            try {
                var name = ReplicaName.findInCertificate((X509Certificate) session.getPeerCertificates()[0]);
                return name != null && name.organizationId().equals(organizationId) ? name.replicaId() : "";
            } catch (SSLPeerUnverifiedException e) {
                throw new IllegalStateException("a TLS session has no server certificate", e);
            }
        }
    }

    /** {@code unconfirmedReason} is empty if a majority has attested the last epoch of {@code history}. */
    record Result(KeyHistory history, String unconfirmedReason) {}

    private final Context context;
    private final Duration otherUrlsTimeout;
    private final ProveMembershipRequest request;
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    // Guarded by this.
    private final AttestationTally tally;
    private final Set<String> pendingUrls = new TreeSet<>();
    private final Map<String, String> descriptionsByUrl = new TreeMap<>();
    private boolean awaitsAllUrls;
    private boolean hadMajority;

    /** After the first majority, it asks the client's other URLs for up to {@code otherUrlsTimeout}, which may be zero. */
    MembershipFetch(Context context, KeyHistory history, Duration otherUrlsTimeout) {
        this.otherUrlsTimeout = otherUrlsTimeout;
        this.awaitsAllUrls = otherUrlsTimeout.isPositive();
        this.context = context;
        String nonce = UUID.randomUUID().toString();
        var challenge = new MembershipChallenge(context.federation().getId(), context.organizationId(), nonce);
        this.tally = new AttestationTally(challenge, history, context.store());
        this.request = ProveMembershipRequest.newBuilder()
                .setNonce(nonce)
                .setKnownEpoch(tally.getHistory().getLatestKeySet().getEpoch())
                .build();
    }

    CompletableFuture<Result> getResult() {
        return result;
    }

    void start(ReplicaChannel firstChannel, Duration hedgeDelay) {
        Scheduler scheduler = context.factory().getScheduler();
        if (markPending(firstChannel.getUrl())) {
            scheduler.runLater(this::askOtherReplicas, hedgeDelay);
            scheduler.runLater(this::finish, hedgeDelay.plus(LivenessProbe.NEW_CONNECTION_TIMEOUT));
            sendRequest(firstChannel);
        }
    }

    /** Completes the result with the answers so far. */
    void finish() {
        result.complete(createResult());
    }

    synchronized Result createResult() {
        return new Result(
                tally.getHistory(),
                tally.hasMajority()
                        ? ""
                        : tally.describeShortfall() + " (" + String.join("; ", descriptionsByUrl.values()) + ")");
    }

    private synchronized boolean markPending(String url) {
        return !result.isDone()
                && descriptionsByUrl.putIfAbsent(url, url + ": no answer") == null
                && pendingUrls.add(url);
    }

    private void askOtherReplicas() {
        List<String> urls;
        boolean hasEnded;
        boolean startsTimeout;
        synchronized (this) {
            boolean hasMajority = tally.hasMajority();
            List<String> ownUrls = context.urls().stream().map(URI::toString).toList();
            Stream<String> memberUrls = hasMajority
                    ? Stream.empty()
                    : tally.getHistory().getLatestKeySet().getMembersList().stream()
                            .map(Member::getUrl);
            urls = Stream.concat(ownUrls.stream(), memberUrls)
                    .filter(ReplicaChannel::isValidUrl)
                    .filter(this::markPending)
                    .toList();
            hasEnded = hasMajority
                    ? !awaitsAllUrls || ownUrls.stream().noneMatch(pendingUrls::contains)
                    : pendingUrls.isEmpty();
            startsTimeout = hasMajority && !hadMajority;
            hadMajority |= hasMajority;
        }
        if (hasEnded) {
            finish();
            return;
        }
        if (startsTimeout) {
            context.factory().getScheduler().runLater(this::stopAwaitingAllUrls, otherUrlsTimeout);
        }
        for (String url : urls) {
            ReplicaChannel channel = context.factory().createChannel(URI.create(url), ReplicaChannel.Guard.NONE);
            sendRequest(channel);
            var unused = result.thenRun(channel::close);
        }
    }

    private void stopAwaitingAllUrls() {
        synchronized (this) {
            awaitsAllUrls = false;
        }
        askOtherReplicas();
    }

    private void sendRequest(ReplicaChannel channel) {
        var attempt = new Attempt(channel.getUrl());
        var call = channel.startAnonymousCall(
                MembershipGrpc.getProveMembershipMethod(),
                CallOptions.DEFAULT.withMaxInboundMessageSize(MAX_RESPONSE_BYTES),
                attempt);
        call.sendLast(request);
        var unused = result.thenRun(() -> call.cancel("the membership request has ended"));
    }

    private final class Attempt implements ReplicaChannel.Listener<MembershipProof> {
        private final String url;
        private String description = "no response message";

        Attempt(String url) {
            this.url = url;
        }

        @Override
        public void onMessage(MembershipProof proof) {
            context.proofListener().accept(proof);
            synchronized (MembershipFetch.this) {
                try {
                    tally.addProof(proof);
                    description = "attestation_count=" + proof.getAttestationsCount();
                } catch (VerificationException e) {
                    description = String.valueOf(e.getMessage());
                }
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            synchronized (MembershipFetch.this) {
                if (status.getCode() == Status.Code.UNIMPLEMENTED) {
                    descriptionsByUrl.put(
                            url, url + ": it serves no membership proof, as a replica before release 0.4.0");
                } else if (status.isOk()) {
                    descriptionsByUrl.put(url, url + ": " + description);
                } else {
                    descriptionsByUrl.put(
                            url, CallErrors.toApiError(url, status, trailers).getMessage());
                }
                pendingUrls.remove(url);
            }
            askOtherReplicas();
        }
    }
}
