package dev.troth.node.replica.admin;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.MembershipChallenge;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.replica.certification.BlockSigner;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Certificate;
import dev.troth.proto.EpochAttestation;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.MembershipTraffic;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Collects the members' attestations of the latest key epoch for a client's nonce. It needs no leader, clock or recovered
 * log. Thread-safe. See journal/sdk-trust-anchors.md.
 */
public final class MembershipProver {
    private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(500);
    /** Requests take no token. Beyond this many in one timeout, a response has only this replica's attestation. */
    private static final int MAX_COLLECTION_COUNT = 1024;

    private static final int MAX_QUEUED_TASK_COUNT = 4096;

    private record Collection(
            KeySet keySet,
            Set<String> pendingIds,
            MembershipProof.Builder proof,
            CompletableFuture<MembershipProof> result) {
        void completeIfSufficient() {
            long attestationCount = proof.getAttestationsList().stream()
                    .filter(attestation -> attestation.getEpoch() == keySet.getEpoch())
                    .count();
            if (pendingIds.isEmpty() || attestationCount >= KeySets.getQuorum(keySet)) {
                result.complete(proof.build());
            }
        }
    }

    private final SerialExecutor executor;
    private final GroupMesh links;
    private final BlockSigner signer;
    private final Function<String, MembershipChallenge> challengeFactory;
    private final Supplier<List<Certificate>> keyHistoryReader;
    // Separate, so that this replica's clients cannot keep it from answering the other replicas.
    private final Semaphore clientPermits = new Semaphore(MAX_QUEUED_TASK_COUNT);
    private final Semaphore trafficPermits = new Semaphore(MAX_QUEUED_TASK_COUNT);
    private final Map<String, Collection> collectionsByNonce = new HashMap<>();

    /** {@code challengeFactory} takes a nonce. */
    public MembershipProver(
            SerialExecutor executor,
            GroupMesh links,
            BlockSigner signer,
            Function<String, MembershipChallenge> challengeFactory,
            Supplier<List<Certificate>> keyHistoryReader) {
        this.executor = executor;
        this.links = links;
        this.signer = signer;
        this.challengeFactory = challengeFactory;
        this.keyHistoryReader = keyHistoryReader;
    }

    public CompletableFuture<MembershipProof> proveMembership(ProveMembershipRequest request) {
        if (!Identifiers.isValidName(request.getNonce())) {
            return CompletableFuture.failedFuture(InputErrors.create("nonce must match [A-Za-z0-9._-]{1,64}"));
        }
        var result = new CompletableFuture<MembershipProof>();
        if (!tryExecute(clientPermits, () -> startCollection(request, result))) {
            result.completeExceptionally(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED, MAX_QUEUED_TASK_COUNT + " membership requests are queued"));
        }
        return result;
    }

    /** The receiver of {@link GroupChannel#MEMBERSHIP}. */
    public void receiveTraffic(String senderId, ByteString bytes) {
        MembershipTraffic traffic = GroupMessages.parse(MembershipTraffic.parser(), senderId, bytes);
        if (traffic != null) {
            tryExecute(trafficPermits, () -> handleTraffic(senderId, traffic));
        }
    }

    private boolean tryExecute(Semaphore permits, Runnable task) {
        if (!permits.tryAcquire()) {
            return false;
        }
        executor.execute(() -> {
            permits.release();
            task.run();
        });
        return true;
    }

    private void startCollection(ProveMembershipRequest request, CompletableFuture<MembershipProof> result) {
        String nonce = request.getNonce();
        var proof = MembershipProof.newBuilder().addAllKeyHistory(readKeyHistory(request.getKnownEpoch()));
        attestEpoch(nonce).ifPresent(proof::addAttestations);
        var collection = new Collection(links.getKeySet(), new TreeSet<>(), proof, result);
        if (collectionsByNonce.size() < MAX_COLLECTION_COUNT
                && collectionsByNonce.putIfAbsent(nonce, collection) == null) {
            links.getConnectedReplicaIds().stream().filter(links::isMember).forEach(memberId -> {
                collection.pendingIds().add(memberId);
                sendTraffic(memberId, MembershipTraffic.newBuilder().setNonce(nonce));
            });
            executor.schedule(ANSWER_TIMEOUT.plus(links.getMaxRoundTrip(collection.pendingIds())), () -> {
                collectionsByNonce.remove(nonce);
                result.complete(proof.build());
            });
        }
        collection.completeIfSufficient();
    }

    private void handleTraffic(String senderId, MembershipTraffic traffic) {
        if (!traffic.getIsAnswer()) {
            var answer = MembershipTraffic.newBuilder().setNonce(traffic.getNonce());
            attestEpoch(traffic.getNonce()).ifPresent(answer::setAttestation);
            sendTraffic(senderId, answer.setIsAnswer(true));
            return;
        }
        Collection collection = collectionsByNonce.get(traffic.getNonce());
        if (collection != null && collection.pendingIds().remove(senderId)) {
            if (traffic.hasAttestation()) {
                collection.proof().addAttestations(traffic.getAttestation());
            }
            collection.completeIfSufficient();
        }
    }

    /** Uses the mesh's key set, which outlives the data directory and can be ahead of the executed blocks. */
    private Optional<EpochAttestation> attestEpoch(String nonce) {
        KeySet keySet = links.getKeySet();
        MembershipChallenge challenge = challengeFactory.apply(nonce);
        return Optional.ofNullable(
                        signer.signAsMember(keySet, key -> key.signAttestation(challenge, keySet.getEpoch())))
                .map(signature -> EpochAttestation.newBuilder()
                        .setEpoch(keySet.getEpoch())
                        .setSignature(signature)
                        .build());
    }

    private List<Certificate> readKeyHistory(long knownEpoch) {
        try {
            // A negative value is a uint64 above every epoch.
            return knownEpoch < 0
                    ? List.of()
                    : keyHistoryReader.get().stream().skip(knownEpoch).toList();
        } catch (ApiException _) {
            // The archive is damaged. The client gets the certificates from another replica.
            return List.of();
        }
    }

    private void sendTraffic(String receiverId, MembershipTraffic.Builder traffic) {
        links.send(receiverId, GroupChannel.MEMBERSHIP, traffic.build().toByteString());
    }
}
