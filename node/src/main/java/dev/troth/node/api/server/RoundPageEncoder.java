package dev.troth.node.api.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Bytes;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundUpdate;
import dev.troth.protocol.json.Json;
import io.vertx.core.buffer.Buffer;
import java.util.function.Function;

/**
 * Encodes pages of the round feed. All readers get the same instance of a recent or an open round's update, so each is
 * encoded once, and a page is a concatenation. The results equal those of the general encoders. Thread-safe.
 */
final class RoundPageEncoder {
    private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private static final byte[] JSON_START = "{\"updates\":[".getBytes(UTF_8);

    private static final LoadingCache<RoundUpdate, byte[]> JSON_BY_UPDATE = createCache(Json::printUtf8);

    /** Concatenated protobuf messages are parsed as their merger, so each value is a page with one update. */
    private static final LoadingCache<RoundUpdate, byte[]> PROTOBUF_BY_UPDATE = createCache(update ->
            ListRoundUpdatesResponse.newBuilder().addUpdates(update).build().toByteArray());

    private RoundPageEncoder() {}

    /** The result ends with a newline. */
    static Buffer encodeJson(ListRoundUpdatesResponse page) {
        byte[] emptyPage = Json.printUtf8(page.toBuilder().clearUpdates());
        byte[][] updates = new byte[page.getUpdatesCount()][];
        int byteCount = emptyPage.length + 1;
        for (int index = 0; index < updates.length; index++) {
            updates[index] = JSON_BY_UPDATE.getUnchecked(page.getUpdates(index));
            byteCount += updates[index].length + 1;
        }
        Buffer json = Buffer.buffer(byteCount).appendBytes(JSON_START);
        for (int index = 0; index < updates.length; index++) {
            (index == 0 ? json : json.appendByte((byte) ',')).appendBytes(updates[index]);
        }
        return json.appendBytes(emptyPage, JSON_START.length, emptyPage.length - JSON_START.length)
                .appendByte((byte) '\n');
    }

    static byte[] encodeProtobuf(ListRoundUpdatesResponse page) {
        byte[][] parts = new byte[page.getUpdatesCount() + 1][];
        for (int index = 0; index < page.getUpdatesCount(); index++) {
            parts[index] = PROTOBUF_BY_UPDATE.getUnchecked(page.getUpdates(index));
        }
        parts[page.getUpdatesCount()] = page.toBuilder().clearUpdates().build().toByteArray();
        return Bytes.concat(parts);
    }

    /** Weak keys are compared by identity, and end an entry with its update. */
    private static LoadingCache<RoundUpdate, byte[]> createCache(Function<RoundUpdate, byte[]> encoder) {
        return CacheBuilder.newBuilder()
                .weakKeys()
                .maximumWeight(MAX_CACHE_BYTES)
                .weigher((RoundUpdate _, byte[] bytes) -> ENTRY_OVERHEAD_BYTES + bytes.length)
                .build(CacheLoader.from(encoder::apply));
    }
}
