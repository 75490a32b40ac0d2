package dev.troth.checker.storage;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.jspecify.annotations.Nullable;

/** Iterates over the file of a {@link RecordWriter}, and closes it at its end. A damaged or truncated file is an error. */
public final class RecordReader<T> extends AbstractIterator<T> {
    /** Reads one record. */
    public interface Decoder<T> {
        T decode(CodedInputStream input) throws IOException;
    }

    private final Path file;
    private final Decoder<T> decoder;
    private final InputStream frame;
    private final CodedInputStream input;

    public RecordReader(Path file, Decoder<T> decoder) {
        this.file = file;
        this.decoder = decoder;
        try {
            frame = new LZ4FrameInputStream(Files.newInputStream(file));
        } catch (IOException exception) {
            throw describeFailure(exception);
        }
        input = CodedInputStream.newInstance(frame);
    }

    @Override
    protected @Nullable T computeNext() {
        try {
            input.resetSizeCounter();
            if (!input.isAtEnd()) {
                return decoder.decode(input);
            }
            frame.close();
            return endOfData();
        } catch (IOException exception) {
            throw describeFailure(exception);
        }
    }

    private UncheckedIOException describeFailure(IOException cause) {
        return new UncheckedIOException("cannot read " + file + ": " + cause.getMessage(), cause);
    }
}
