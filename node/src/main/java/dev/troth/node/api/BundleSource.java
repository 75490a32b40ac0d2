package dev.troth.node.api;

import java.io.IOException;
import java.io.OutputStream;

/** A round's audit bundle, as of one certified block. */
@FunctionalInterface
public interface BundleSource {
    /** Streams the bundle from the archive. It blocks on the disk and on {@code output}. */
    void writeTo(OutputStream output) throws IOException;
}
