package dev.troth.node.replica.admin;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.KeySetTraffic;
import dev.troth.proto.Token;
import dev.troth.proto.TokenTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds a token at the connected replicas, which needs no leader. Runs on the publish executor. */
public final class TokenLookup {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private record Lookup(
            ByteString secretHash,
            Set<String> pendingIds,
            List<Token> tokens,
            CompletableFuture<Optional<Token>> result) {}

    private final SerialExecutor executor;
    private final GroupMesh links;
    private final List<Lookup> lookups = new ArrayList<>();
    private Function<ByteString, Optional<Token>> localFinder = _ -> Optional.empty();

    public TokenLookup(SerialExecutor executor, GroupMesh links) {
        this.executor = executor;
        this.links = links;
    }

    public void setLocalFinder(Function<ByteString, Optional<Token>> finder) {
        localFinder = finder;
    }

    /** The token is revoked if any answer says so. */
    public CompletableFuture<Optional<Token>> findToken(ByteString secretHash) {
        var lookup = new Lookup(
                secretHash,
                new TreeSet<>(links.getConnectedReplicaIds()),
                new ArrayList<>(),
                new CompletableFuture<>());
        lookups.add(lookup);
        lookup.pendingIds()
                .forEach(id -> sendTraffic(id, TokenTraffic.newBuilder().setSecretHash(secretHash)));
        executor.schedule(
                TIMEOUT.plus(links.getMaxRoundTrip(links.getConnectedReplicaIds())), () -> completeLookup(lookup));
        return lookup.result();
    }

    public void onTraffic(String senderId, TokenTraffic traffic) {
        if (!traffic.getIsAnswer()) {
            TokenTraffic.Builder answer = TokenTraffic.newBuilder()
                    .setSecretHash(traffic.getSecretHash())
                    .setIsAnswer(true);
            localFinder.apply(traffic.getSecretHash()).ifPresent(answer::setToken);
            sendTraffic(senderId, answer);
            return;
        }
        for (Lookup lookup : List.copyOf(lookups)) {
            if (lookup.secretHash().equals(traffic.getSecretHash())
                    && lookup.pendingIds().remove(senderId)) {
                if (traffic.hasToken()) {
                    lookup.tokens().add(traffic.getToken());
                }
                if (lookup.pendingIds().isEmpty()) {
                    completeLookup(lookup);
                }
            }
        }
    }

    private void sendTraffic(String receiverId, TokenTraffic.Builder traffic) {
        links.send(
                receiverId,
                GroupChannel.KEY_SET,
                KeySetTraffic.newBuilder().setTokenLookup(traffic).build().toByteString());
    }

    private void completeLookup(Lookup lookup) {
        lookups.remove(lookup);
        lookup.result().complete(lookup.tokens().stream().max(Comparator.comparing(Token::getRevoked)));
    }
}
