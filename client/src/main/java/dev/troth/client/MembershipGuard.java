package dev.troth.client;

import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.key.KeyHistoryStore;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.MembershipProof;
import dev.troth.protocol.ApiErrors;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.ConnectException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back each call, after its TLS handshake, until a majority has recently attested the organization's members. Fails it
 * if the server's certificate names a former member. Thread-safe. See journal/sdk-trust-anchors.md.
 */
final class MembershipGuard implements ReplicaChannel.Guard {
    /** From the creation of the nonce. */
    static final Duration VALIDITY = Duration.ofSeconds(30);

    static final Duration RENEWAL_AGE = Duration.ofSeconds(15);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(150);
    /** No call waits for a renewal, so a slow link need not cost more connections. */
    private static final Duration RENEWAL_HEDGE_DELAY = Duration.ofSeconds(2);

    /** From the first majority of the first check. Another URL may know that the attested key set has ended. */
    private static final Duration MAX_OTHER_URLS_TIMEOUT = Duration.ofMillis(300);

    private record Confirmation(CompletableFuture<MembershipView> view, long startNanos) {}

    private final MembershipFetch.Context context;
    private final Scheduler scheduler;
    private final Duration otherUrlsTimeout;
    private final boolean requiresStore;
    private volatile @Nullable Confirmation confirmation;

    // Guarded by this.
    private KeyHistory history;
    private @Nullable MembershipFetch openFetch;
    private @Nullable CompletableFuture<MembershipView> lastResult;
    private long lastEndNanos;
    private String lastUnconfirmedReason = "";
    private boolean closed;

    /** {@code history} has the epoch 0 of {@code organizationId}. A silent URL costs at most a quarter of {@code callTimeout}. */
    MembershipGuard(
            Federation federation,
            String organizationId,
            KeyHistory history,
            KeyHistoryStore store,
            boolean requiresStore,
            List<URI> urls,
            ChannelFactory factory,
            Duration callTimeout,
            Consumer<MembershipProof> proofListener) {
        this.context = new MembershipFetch.Context(federation, organizationId, store, urls, factory, proofListener);
        this.scheduler = factory.getScheduler();
        this.otherUrlsTimeout = Collections.min(List.of(MAX_OTHER_URLS_TIMEOUT, callTimeout.dividedBy(4)));
        this.history = history;
        this.requiresStore = requiresStore;
    }

    @Override
    public CallOptions guardCall(ReplicaChannel channel, CallOptions options) {
        return options.withCallCredentials(new CallCredentials() {
            @Override
            public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
                var unused = fetchView(channel).thenAccept(view -> decideCall(view, request, applier));
            }
        });
    }

    /** The types of the causes tell {@link CallErrors} that nothing was sent. */
    private void decideCall(
            MembershipView view, CallCredentials.RequestInfo request, CallCredentials.MetadataApplier applier) {
        String replicaId = view.formerMemberIds().isEmpty() ? "" : context.readReplicaId(request);
        String storeFailure = requiresStore ? context.store().checkWritable() : "";
        if (!storeFailure.isEmpty()) {
            applier.fail(Status.PERMISSION_DENIED.withCause(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                    "the request was not sent: " + storeFailure
                            + "; make that directory writable, set XDG_STATE_HOME or setStateDirectory, or opt out with"
                            + " allowUnwritableState() or --allow-unwritable-state")));
        } else if (view.formerMemberIds().contains(replicaId)) {
            applier.fail(Status.UNAVAILABLE.withCause(new CertificateException("the token was not sent, because "
                    + context.organizationId() + ":" + replicaId + " has been removed")));
        } else if (!view.isConfirmed()) {
            applier.fail(Status.UNAVAILABLE.withCause(
                    new ConnectException("the token was not sent, because " + view.unconfirmedReason())));
        } else {
            applier.apply(new Metadata());
        }
    }

    /** Asks {@code channel} first, if the last confirmation is too old. The future never fails. */
    CompletableFuture<MembershipView> fetchView(ReplicaChannel channel) {
        Confirmation current = confirmation;
        long ageNanos = current == null ? Long.MAX_VALUE : scheduler.getNanos() - current.startNanos();
        if (current == null || ageNanos >= VALIDITY.toNanos()) {
            return startFetch(channel, HEDGE_DELAY);
        }
        if (ageNanos >= RENEWAL_AGE.toNanos()) {
            var unused = startFetch(channel, RENEWAL_HEDGE_DELAY);
        }
        return current.view();
    }

    /** Returns why calls are held back, or an empty string if they are not, or no call has reached a replica. */
    String describeWait() {
        Confirmation current = confirmation;
        if (current != null && scheduler.getNanos() - current.startNanos() < VALIDITY.toNanos()) {
            return "";
        }
        MembershipFetch fetch;
        synchronized (this) {
            if (openFetch == null || !lastUnconfirmedReason.isEmpty()) {
                return lastUnconfirmedReason;
            }
            fetch = openFetch;
        }
        return fetch.createResult().unconfirmedReason();
    }

    private CompletableFuture<MembershipView> startFetch(ReplicaChannel channel, Duration hedgeDelay) {
        MembershipFetch fetch;
        CompletableFuture<MembershipView> result;
        synchronized (this) {
            long nowNanos = scheduler.getNanos();
            if (lastResult != null && (openFetch != null || nowNanos - lastEndNanos < RETRY_INTERVAL.toNanos())) {
                return lastResult;
            }
            openFetch = fetch =
                    new MembershipFetch(context, history, confirmation == null ? otherUrlsTimeout : Duration.ZERO);
            lastResult = result = fetch.getResult().thenApply(fetched -> storeResult(fetched, nowNanos));
            if (closed) {
                fetch.finish();
            }
        }
        fetch.start(channel, hedgeDelay);
        return result;
    }

    private synchronized MembershipView storeResult(MembershipFetch.Result result, long startNanos) {
        history = result.history();
        openFetch = null;
        lastUnconfirmedReason = result.unconfirmedReason();
        lastEndNanos = scheduler.getNanos();
        var view = createView(result.unconfirmedReason());
        Confirmation previous = confirmation;
        if (view.isConfirmed()) {
            confirmation = new Confirmation(CompletableFuture.completedFuture(view), startNanos);
        } else if (previous != null) {
            // A certified removal applies at once, even without a majority's attestations.
            confirmation = new Confirmation(CompletableFuture.completedFuture(createView("")), previous.startNanos());
        }
        return view;
    }

    private MembershipView createView(String unconfirmedReason) {
        return new MembershipView(history.getLatestKeySet(), history.listFormerMemberIds(), unconfirmedReason);
    }

    /** gRPC closes no connection on which a call still waits for its credentials. */
    void close() {
        MembershipFetch fetch;
        synchronized (this) {
            closed = true;
            fetch = openFetch;
        }
        if (fetch != null) {
            fetch.finish();
        }
    }
}
