package dev.troth.node.api.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.protocol.json.Json;
import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Prints responses, each with a final newline. Thread-safe. */
final class JsonResponses {
    private static final ByteString NEWLINE = ByteString.copyFromUtf8("\n");

    private record PrintedReceipt(Receipt receipt, ByteString suffix) {}

    /** The readers of a round get its outcome together, and one receipt is most of each answer. */
    private static volatile @Nullable PrintedReceipt lastReceipt;

    private JsonResponses() {}

    static Buffer printMessage(Message message) {
        if (message instanceof Round round && round.hasReceipt()) {
            byte[] json = Json.printUtf8(round.toBuilder().clearReceipt().build());
            return joinBytes(json, json.length - 1, printReceiptSuffix(round.getReceipt()));
        }
        byte[] json = Json.printUtf8(message);
        return joinBytes(json, json.length, NEWLINE);
    }

    /** Returns what replaces the closing brace of a round. */
    private static ByteString printReceiptSuffix(Receipt receipt) {
        PrintedReceipt printed = lastReceipt;
        if (printed == null || !printed.receipt().equals(receipt)) {
            printed =
                    new PrintedReceipt(receipt, ByteString.copyFromUtf8(",\"receipt\":" + Json.print(receipt) + "}\n"));
            lastReceipt = printed;
        }
        return printed.suffix();
    }

    private static Buffer joinBytes(byte[] prefix, int prefixLength, ByteString suffix) {
        ByteBuffer bytes = ByteBuffer.allocate(prefixLength + suffix.size()).put(prefix, 0, prefixLength);
        suffix.copyTo(bytes);
        return Requests.wrapBytes(bytes.flip());
    }
}
