package dev.troth.checker.storage;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;

/** Writes records to one checksummed LZ4 frame, which {@link RecordReader} reads. Thread-safe. */
public final class RecordWriter<T> implements AutoCloseable {
    /** The encoding must be self-delimiting. */
    public interface Encoder<T> {
        void encode(T record, CodedOutputStream output) throws IOException;
    }

    private final Path file;
    private final Encoder<T> encoder;
    private final OutputStream frame;
    private final CodedOutputStream output;
    private boolean closed;

    public RecordWriter(Path file, Encoder<T> encoder) {
        this.file = file;
        this.encoder = encoder;
        try {
            frame = new LZ4FrameOutputStream(
                    Files.newOutputStream(file),
                    BLOCKSIZE.SIZE_64KB,
                    FLG.Bits.BLOCK_INDEPENDENCE,
                    FLG.Bits.BLOCK_CHECKSUM);
        } catch (IOException exception) {
            throw describeFailure(exception);
        }
        output = CodedOutputStream.newInstance(frame);
    }

    public synchronized void write(T record) {
        try {
            encoder.encode(record, output);
        } catch (IOException exception) {
            throw describeFailure(exception);
        }
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try (frame) {
            output.flush();
        } catch (IOException exception) {
            throw describeFailure(exception);
        }
    }

    private UncheckedIOException describeFailure(IOException cause) {
        return new UncheckedIOException("cannot write " + file + ": " + cause.getMessage(), cause);
    }
}
