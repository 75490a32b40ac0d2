package dev.troth.core.store;

/** The contents of a store between two writes. Later writes do not change it. */
public interface StateSnapshot extends StateReader, AutoCloseable {
    /** No read may be running. */
    @Override
    void close();
}
