package dev.troth.core.home.closing;

import dev.troth.core.actor.Streams;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.PackedBytes;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Mutation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the summaries of a block's decisions, so that each audience shares one batch, which is hashed once. No summary
 * is pending between blocks, so it has no stored state.
 */
public final class ClosureBuilder {
    /** @param summaries in the order of their decisions */
    private record Closure(List<String> audience, PackedBytes.Builder summaries) {}

    private final String homeId;
    private final Streams streams;
    private final Map<List<String>, Closure> closuresByAudience = new LinkedHashMap<>();
    private final WireWriter output = new WireWriter();

    /** Spares most rounds the hashing of their audience. Null if nothing is pending. */
    private @Nullable Closure lastClosure;

    private long pendingBytes;

    public ClosureBuilder(String homeId, Streams streams) {
        this.homeId = homeId;
        this.streams = streams;
    }

    /**
     * Requires that the round's entries are sent. The home gets the summary at once, so that its resources can grant what
     * the round has released.
     *
     * @param audience with the home
     */
    public void addDecision(String roundId, List<String> audience, StreamMessage summary) {
        streams.send(homeId, roundId, summary);
        if (lastClosure == null || !lastClosure.audience().equals(audience)) {
            lastClosure =
                    closuresByAudience.computeIfAbsent(audience, _ -> new Closure(audience, new PackedBytes.Builder()));
        }
        output.clear();
        output.writeFields(summary);
        lastClosure.summaries().add(output.getBuffer(), 0, output.getSize());
        pendingBytes += output.getSize();
    }

    /** Returns an upper bound on the bytes that {@link #flushClosures} would add to any one stream. */
    public long getPendingBytes() {
        return pendingBytes;
    }

    /** Sends every pending summary. Call it before the next message of such a round. */
    public void flushClosures() {
        if (!Mutation.CLOSURE_FOLLOWS_NEXT_MESSAGE.isActive()) {
            endBlock();
        }
    }

    /** Sends every pending summary. */
    public void endBlock() {
        if (lastClosure == null) {
            return;
        }
        for (Closure closure : closuresByAudience.values()) {
            List<String> peerIds =
                    closure.audience().stream().filter(id -> !id.equals(homeId)).toList();
            // The stream to an owner is already urgent because of its entry.
            streams.sendShared(peerIds, closure.summaries().build(), /* urgent= */ false);
        }
        closuresByAudience.clear();
        lastClosure = null;
        pendingBytes = 0;
    }
}
