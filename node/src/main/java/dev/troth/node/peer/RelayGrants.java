package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.RelayAuthorization;
import dev.troth.proto.RelayGrant;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamRequestOrBuilder;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs and checks the receiver's permission for a relay to fetch its stream, and with it the key to which the stream is
 * encrypted, so that the relay cannot substitute its own. A grant covers a range of messages, not a period, so it needs no
 * clock.
 */
final class RelayGrants {
    /** A grant covers the slices that start within this many messages of its cursor. */
    static final long MESSAGES_PER_GRANT = 20_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(RelayGrants.class);

    private record Credentials(long epoch, SigningKey key, List<Certificate> keyHistory) {}

    private final PeerContext context;
    private final BlockHistory history;
    private final Supplier<List<SigningKey>> signingKeys;
    private final Executor diskExecutor;
    private final AtomicBoolean loading = new AtomicBoolean();
    private volatile @Nullable Credentials credentials;

    RelayGrants(
            PeerContext context, BlockHistory history, Supplier<List<SigningKey>> signingKeys, Executor diskExecutor) {
        this.context = context;
        this.history = history;
        this.signingKeys = signingKeys;
        this.diskExecutor = diskExecutor;
    }

    /** Starts to load the current epoch's key and key history, unless they are loaded. */
    void refreshCredentials() {
        Credentials loaded = credentials;
        boolean isStale =
                loaded == null || loaded.epoch() != context.getKeySet().getEpoch();
        if (isStale && loading.compareAndSet(false, true)) {
            diskExecutor.execute(this::loadCredentials);
        }
    }

    /** Returns the certificates that end this organization's epochs from {@code firstEpoch} on, once they are loaded. */
    List<Certificate> listEpochEnds(long firstEpoch) {
        Credentials loaded = credentials;
        List<Certificate> keyHistory = loaded == null ? List.of() : loaded.keyHistory();
        return keyHistory.subList(Math.clamp(firstEpoch, 0, keyHistory.size()), keyHistory.size());
    }

    /** Returns an unsigned authorization, which the sender refuses, until the credentials are loaded. */
    RelayAuthorization.Builder authorizeRelay(
            StreamRequestOrBuilder request, String relayId, ByteString encryptionKey) {
        RelayAuthorization.Builder authorization =
                RelayAuthorization.newBuilder().setEncryptionKey(encryptionKey);
        Credentials loaded = credentials;
        if (loaded != null) {
            authorization
                    .setPublicKey(loaded.key().getPublicKey())
                    .setSignature(loaded.key().signRelayGrant(encodeGrant(request, relayId, encryptionKey)))
                    .addAllKeyHistory(loaded.keyHistory());
        }
        return authorization;
    }

    /** Returns whether a current replica of the request's receiver has signed a grant for {@code relayId}. */
    boolean isAuthorized(StreamRequest request, String relayId) {
        RelayAuthorization authorization = request.getRelay();
        KeySet keySet = context.getInboxState().getKeySet(request.getReceiver());
        try {
            keySet = KeySets.followEpochEnds(
                    context.getFederation().getId(), request.getReceiver(), keySet, authorization.getKeyHistoryList());
        } catch (VerificationException exception) {
            return false;
        }
        return hasKey(keySet, authorization.getPublicKey())
                && SigningKey.isValidRelayGrant(
                        authorization.getPublicKey(),
                        encodeGrant(request, relayId, authorization.getEncryptionKey()),
                        authorization.getSignature());
    }

    private void loadCredentials() {
        KeySet keySet = context.getKeySet();
        try {
            List<Certificate> keyHistory = history.getKeyHistory(context.getOrganizationId());
            signingKeys.get().stream()
                    .filter(key -> hasKey(keySet, key.getPublicKey()))
                    .findFirst()
                    .ifPresent(key -> credentials = new Credentials(keySet.getEpoch(), key, keyHistory));
        } catch (ApiException exception) {
            LOGGER.warn("Cannot read the key history for relay grants: {}", exception.getMessage());
        }
        loading.set(false);
    }

    private ByteString encodeGrant(StreamRequestOrBuilder request, String relayId, ByteString encryptionKey) {
        return RelayGrant.newBuilder()
                .setFederationId(context.getFederation().getId())
                .setSender(request.getSender())
                .setReceiver(request.getReceiver())
                .setRelay(relayId)
                .setCursor(request.getCursor())
                .setEncryptionKey(encryptionKey)
                .build()
                .toByteString();
    }

    private static boolean hasKey(KeySet keySet, ByteString publicKey) {
        return keySet.getMembersList().stream()
                .anyMatch(member -> member.getPublicKey().equals(publicKey));
    }
}
