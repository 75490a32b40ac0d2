package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import dev.troth.core.digest.StateSum;
import dev.troth.core.digest.StoredSum;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.StateOffer;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the other replicas for their checkpoints, and selects a certified one. Confined to one executor. */
final class OfferCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(OfferCollector.class);

    /** A checkpoint whose sum a majority has signed. {@code keyHistory} is verified too, and every source has {@code projectionDigest}. */
    record Selection(
            StoredSum certified, ByteString projectionDigest, List<Certificate> keyHistory, List<String> sourceIds) {}

    private final SourceClient client;
    private final Federation federation;
    private final String organizationId;
    private final Map<String, CompletableFuture<StateResult>> calls = new TreeMap<>();

    OfferCollector(SourceClient client, Federation federation, String organizationId) {
        this.client = client;
        this.federation = federation;
        this.organizationId = organizationId;
    }

    /** Asks those of {@code replicaIds} that were not asked before. */
    void requestOffers(List<String> replicaIds) {
        replicaIds.forEach(id -> calls.computeIfAbsent(
                id,
                _ -> client.sendQuery(
                        id, StateQuery.newBuilder().setOffers(true).build())));
    }

    /** Forgets the replicas that a later key set has removed. */
    void retainMembers(Predicate<String> isMember) {
        calls.keySet().removeIf(isMember.negate());
    }

    /** Passes each replica to {@code visitor}, with the height of the checkpoint that it has said it copies, or 0. */
    void visitCopiedHeights(ObjLongConsumer<String> visitor) {
        calls.keySet().forEach(id -> visitor.accept(id, getAnswer(id).getCopiedHeight()));
    }

    long countAnswers() {
        return calls.values().stream().filter(CompletableFuture::isDone).count();
    }

    /** Returns the newest of the checkpoints from {@code minHeight} that most replicas share, or null if no two share one. */
    @Nullable
    Selection selectCheckpoint(long minHeight) {
        List<Selection> candidates = new ArrayList<>();
        for (String replicaId : calls.keySet()) {
            StateResult answer = getAnswer(replicaId);
            for (StateOffer offer : answer.getOffersList()) {
                try {
                    if (offer.hasCertificate()
                            && !offer.getProjectionDigest().isEmpty()
                            && offer.getHeight() >= minHeight) {
                        candidates.add(verifyOffer(offer, answer.getKeyHistoryList()));
                    }
                } catch (VerificationException exception) {
                    LOGGER.warn(
                            "Ignored an invalid checkpoint: replica={} height={} cause={}",
                            replicaId,
                            offer.getHeight(),
                            exception.getMessage());
                }
            }
        }
        return candidates.stream()
                .filter(candidate -> candidate.sourceIds().size() >= SourceSet.MIN_AGREEING_COUNT)
                .max(Comparator.<Selection>comparingInt(
                                candidate -> candidate.sourceIds().size())
                        .thenComparingLong(candidate -> candidate.certified().height()))
                .orElse(null);
    }

    private StateResult getAnswer(String replicaId) {
        return Objects.requireNonNull(calls.get(replicaId)).getNow(StateResult.getDefaultInstance());
    }

    private Selection verifyOffer(StateOffer offer, List<Certificate> keyHistory) throws VerificationException {
        int epoch = Math.clamp(Certificates.parseHeader(offer.getCertificate()).getKeyEpoch(), 0, keyHistory.size());
        List<Certificate> epochEnds = keyHistory.subList(0, epoch);
        KeySet keySet = KeySets.followEpochEnds(
                federation.getId(),
                organizationId,
                Objects.requireNonNull(KeySets.findInitialKeySet(federation, organizationId)),
                epochEnds);
        BlockHeader header = Certificates.verify(federation.getId(), organizationId, keySet, offer.getCertificate());
        var sum = new StateSum(offer.getSum());
        if (!sum.isDivided() || !sum.getDigest().equals(header.getStateDigest())) {
            throw new VerificationException(
                    "its sum does not have the state_digest of the header at height=" + header.getHeight());
        }
        List<String> sourceIds = calls.keySet().stream()
                .filter(id -> getAnswer(id).getOffersList().stream()
                        .anyMatch(other -> other.getHeight() == offer.getHeight()
                                && other.getSum().equals(offer.getSum())
                                && other.getProjectionDigest().equals(offer.getProjectionDigest())))
                .toList();
        return new Selection(new StoredSum(offer.getHeight(), sum), offer.getProjectionDigest(), epochEnds, sourceIds);
    }
}
