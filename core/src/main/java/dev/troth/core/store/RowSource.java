package dev.troth.core.store;

import java.util.function.Consumer;

/** An immutable capture of changed state. Capturing is cheap; encoding runs later, off the fold thread. */
@FunctionalInterface
public interface RowSource {
    void encodeRows(Consumer<EncodedRow> output);
}
