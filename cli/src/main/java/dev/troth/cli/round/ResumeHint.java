package dev.troth.cli.round;

import dev.troth.cli.common.Text;
import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Prints the cursor with which a feed command resumes, once, whether the command completes, fails or gets a signal. */
final class ResumeHint implements AutoCloseable {
    private final PrintWriter err;
    private final AtomicBoolean isPrinted = new AtomicBoolean();
    private volatile @Nullable String cursor;

    /** Prints nothing while the cursor is null. */
    ResumeHint(PrintWriter err, @Nullable String initialCursor) {
        this.err = err;
        cursor = initialCursor;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Requires that every entry before {@code newCursor} has been written and flushed. */
    void setCursor(String newCursor) {
        cursor = newCursor;
    }

    @Override
    public void close() {
        String lastCursor = cursor;
        if (lastCursor != null && !isPrinted.getAndSet(true)) {
            err.println("Resume with --after=" + Text.sanitize(lastCursor));
            err.flush();
        }
    }
}
