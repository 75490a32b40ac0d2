package dev.troth.node.api.server;

import com.google.protobuf.ByteString;
import dev.troth.node.api.BundleSource;
import dev.troth.node.api.Futures;
import dev.troth.node.api.ResponseStream;
import dev.troth.node.api.TrothService;
import dev.troth.proto.BundleChunk;
import dev.troth.proto.Caller;
import dev.troth.proto.ExportRoundRequest;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Streams an audit bundle at the client's pace, so that a bundle of any size takes a fixed amount of memory. */
final class BundleTransfer extends OutputStream {
    private static final int CHUNK_BYTES = 256 << 10;

    private final ResponseStream<BundleChunk> output;

    private BundleTransfer(ResponseStream<BundleChunk> output) {
        this.output = output;
    }

    static void start(
            TrothService service, Caller caller, ExportRoundRequest request, ResponseStream<BundleChunk> output) {
        Futures.onCompletion(
                service.exportRound(caller, request, output),
                source -> Thread.ofPlatform().name("troth-export").daemon().start(() -> transfer(source, output)),
                output::end);
    }

    private static void transfer(BundleSource source, ResponseStream<BundleChunk> output) {
        try {
            OutputStream buffered = new BufferedOutputStream(new BundleTransfer(output), CHUNK_BYTES);
            source.writeTo(buffered);
            buffered.flush();
            output.end(null);
        } catch (IOException | RuntimeException e) {
            output.end(Futures.toApiError(e));
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int start = 0; start < length; start += CHUNK_BYTES) {
            ByteString data = ByteString.copyFrom(bytes, offset + start, Math.min(CHUNK_BYTES, length - start));
            output.write(BundleChunk.newBuilder().setData(data).build())
                    .toCompletableFuture()
                    .join();
        }
    }
}
