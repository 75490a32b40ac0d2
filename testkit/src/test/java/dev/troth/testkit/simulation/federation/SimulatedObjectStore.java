package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.ledger.store.StoreException;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** An object store in memory, with faults. */
final class SimulatedObjectStore implements ObjectStore {
    final SortedMap<String, ByteString> objects = new TreeMap<>();
    /** A read of one of these keys fails until it is written again. */
    final Set<String> unreadableKeys = new HashSet<>();

    final Set<String> readKeys = new HashSet<>();
    boolean isDown;
    /** Returns what a write stores, or null if the write is lost. */
    UnaryOperator<ByteString> writeFault = UnaryOperator.identity();
    /** Runs before each call. */
    Runnable callListener = () -> {};

    private final String location;

    SimulatedObjectStore(String location) {
        this.location = location;
    }

    static ByteString flipLastByte(ByteString content) {
        byte[] bytes = content.toByteArray();
        bytes[bytes.length - 1] ^= 1;
        return ByteString.copyFrom(bytes);
    }

    @Override
    public void putObject(String key, ByteString content) {
        beginCall();
        unreadableKeys.remove(key);
        objects.compute(key, (_, _) -> writeFault.apply(content));
    }

    @Override
    public ByteString getObject(String key, int maxBytes) {
        beginCall();
        if (unreadableKeys.contains(key)) {
            throw new StoreException("Input/output error");
        }
        readKeys.add(key);
        return objects.get(key);
    }

    @Override
    public String getLocation() {
        return location;
    }

    private void beginCall() {
        callListener.run();
        if (isDown) {
            throw new StoreException("connection refused");
        }
    }
}
