package dev.troth.node.replica.admin;

import dev.troth.ledger.key.KeySets;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.MemberAddresses;
import dev.troth.node.replica.certification.BlockSigner;
import dev.troth.node.replica.request.HeightWaiters;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.KeySetTraffic;
import dev.troth.proto.Member;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a key set that might never certify a block, because only a certified block could correct it.
 *
 * <p>A majority of the next key set must confirm that they hold its keys. Being unchanged is not enough: a member's key
 * may have been wrong since an earlier epoch. Only a current member at its current {@code peer_address} is asked, so its
 * answer also shows that the address works. Runs on the publish executor.
 */
public final class KeySetGuard {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final String replicaId;
    private final SerialExecutor executor;
    private final GroupLinks links;
    private final BlockSigner signer;
    private final HeightWaiters waiters;
    private final BooleanSupplier isCaughtUp;
    private final List<Check> pendingChecks = new ArrayList<>();

    /** {@code candidateIds} are the members that have confirmed or still can. */
    private record Check(
            KeySet keySet,
            SortedSet<String> candidateIds,
            SortedSet<String> confirmedIds,
            CompletableFuture<Void> result) {}

    public KeySetGuard(
            String replicaId,
            SerialExecutor executor,
            GroupLinks links,
            BlockSigner signer,
            HeightWaiters waiters,
            BooleanSupplier isCaughtUp) {
        this.replicaId = replicaId;
        this.executor = executor;
        this.links = links;
        this.signer = signer;
        this.waiters = waiters;
        this.isCaughtUp = isCaughtUp;
    }

    /** Completes if {@code next} may be submitted. {@code epochs} and {@code certifiedHeight} must come from a linearizable read. */
    public CompletableFuture<Void> checkKeySet(List<KeySet> epochs, long certifiedHeight, KeySet next) {
        KeySet current = epochs.getLast();
        if (Long.compareUnsigned(next.getEpoch(), current.getEpoch()) <= 0) {
            // Epochs never decrease, so the command changes nothing: it is a retry, or the fold refuses it.
            return CompletableFuture.completedFuture(null);
        }
        if (next.getEpoch() != current.getEpoch() + 1) {
            // The fold would accept it if another change executed first, and the addresses could differ by then.
            return CompletableFuture.failedFuture(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INVALID_STATE,
                    "epoch=" + Long.toUnsignedString(next.getEpoch()) + " must be the next epoch, "
                            + (current.getEpoch() + 1)));
        }
        for (Member member : next.getMembersList()) {
            String defect = findDefect(epochs, member);
            if (defect != null) {
                return CompletableFuture.failedFuture(
                        ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, defect));
            }
        }
        List<String> candidateIds = next.getMembersList().stream()
                .filter(member -> hasSameAddress(current, member))
                .map(Member::getId)
                .toList();
        Check check = new Check(next, new TreeSet<>(candidateIds), new TreeSet<>(), new CompletableFuture<>());
        pendingChecks.add(check);
        completeIfDecided(check);
        executor.schedule(TIMEOUT, () -> expireCheck(check));
        KeySetTraffic request = KeySetTraffic.newBuilder()
                .setProposed(next)
                .setRequiredHeight(certifiedHeight)
                .build();
        candidateIds.forEach(candidateId -> sendTraffic(candidateId, request));
        return check.result();
    }

    public void onTraffic(String senderId, KeySetTraffic traffic) {
        switch (traffic.getKindCase()) {
            case PROPOSED -> answerProposal(senderId, traffic.getProposed(), traffic.getRequiredHeight());
            case CONFIRMED -> recordAnswer(senderId, traffic.getConfirmed(), /* confirmed= */ true);
            case DENIED -> recordAnswer(senderId, traffic.getDenied(), /* confirmed= */ false);
            case KIND_NOT_SET -> {}
        }
    }

    private void answerProposal(String senderId, KeySet keySet, long requiredHeight) {
        if (!signer.canSign(keySet.getMembersList())) {
            sendTraffic(senderId, KeySetTraffic.newBuilder().setDenied(keySet).build());
            return;
        }
        // isCaughtUp tolerates a lag of Readiness.MAX_LAG_BLOCKS.
        var _ = waiters.waitForHeight(requiredHeight).thenRun(() -> {
            if (isCaughtUp.getAsBoolean()) {
                sendTraffic(
                        senderId,
                        KeySetTraffic.newBuilder().setConfirmed(keySet).build());
            }
        });
    }

    private void recordAnswer(String senderId, KeySet keySet, boolean confirmed) {
        for (Check check : List.copyOf(pendingChecks)) {
            if (check.keySet().equals(keySet) && check.candidateIds().contains(senderId)) {
                if (confirmed) {
                    check.confirmedIds().add(senderId);
                } else {
                    check.candidateIds().remove(senderId);
                    check.confirmedIds().remove(senderId);
                }
                completeIfDecided(check);
            }
        }
    }

    private void completeIfDecided(Check check) {
        int quorum = KeySets.getQuorum(check.keySet());
        if (check.confirmedIds().size() >= quorum) {
            pendingChecks.remove(check);
            check.result().complete(null);
        } else if (check.candidateIds().size() < quorum) {
            refuseKeySet(check, ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "at most " + check.candidateIds() + " do");
        }
    }

    private void expireCheck(Check check) {
        if (!check.result().isDone()) {
            refuseKeySet(
                    check,
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "only " + check.confirmedIds() + " confirmed that within " + TIMEOUT.toSeconds()
                            + " s; start or replace the others first");
        }
    }

    private void refuseKeySet(Check check, ErrorCode code, String finding) {
        pendingChecks.remove(check);
        check.result()
                .completeExceptionally(ApiErrors.createException(
                        code,
                        "members of epoch=" + check.keySet().getEpoch() + " must include "
                                + KeySets.getQuorum(check.keySet())
                                + " current replicas that keep their peer_address and hold the private key of their"
                                + " public_key, but " + finding));
    }

    private void sendTraffic(String receiverId, KeySetTraffic traffic) {
        if (receiverId.equals(replicaId)) {
            executor.execute(() -> onTraffic(replicaId, traffic));
        } else {
            links.send(receiverId, GroupChannel.KEY_SET, traffic.toByteString());
        }
    }

    private static @Nullable String findDefect(List<KeySet> epochs, Member member) {
        List<Member> listings = epochs.stream()
                .flatMap(keySet -> keySet.getMembersList().stream())
                .filter(listed -> listed.getId().equals(member.getId()))
                .toList();
        if (GroupMesh.getMemberIds(epochs.getLast()).contains(member.getId())) {
            // A malformed address that is logged already must not prevent other changes.
            boolean keepsAddresses = listings.getLast().toBuilder()
                    .setPublicKey(member.getPublicKey())
                    .build()
                    .equals(member);
            return keepsAddresses ? null : MemberAddresses.findDefect(member);
        }
        // A removed replica that returns with its last key is the same replica.
        if (listings.isEmpty() || listings.getLast().getPublicKey().equals(member.getPublicKey())) {
            return MemberAddresses.findDefect(member);
        }
        return listings.stream().map(Member::getPublicKey).anyMatch(member.getPublicKey()::equals)
                ? "members lists id=" + member.getId() + " with a public_key that it has retired;"
                        + " use the member.json on that replica's host, or create a new replica"
                : "members lists id=" + member.getId() + " for a new replica, but a removed replica had that id,"
                        + " and its TLS certificate would be trusted again; choose an id that was never used";
    }

    private static boolean hasSameAddress(KeySet current, Member member) {
        return current.getMembersList().stream()
                .anyMatch(existing -> existing.getId().equals(member.getId())
                        && existing.getPeerAddress().equals(member.getPeerAddress()));
    }
}
