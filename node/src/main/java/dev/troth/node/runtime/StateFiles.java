package dev.troth.node.runtime;

import java.io.IOException;
import java.util.List;

/** The immutable files of a state store. Thread-safe. */
public interface StateFiles {
    List<String> listFileNames();

    /** Reads a file from the device, and returns its size, or 0 if the store no longer uses it. Throws if it is damaged. */
    long verifyFile(String name) throws IOException;
}
