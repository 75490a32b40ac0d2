package dev.troth.node.replica.certification;

import dev.troth.proto.ReplicaSignature;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The other replicas' unverified signatures for the blocks that this replica has not certified. Thread-safe, so that an
 * I/O thread files a signature that is early, or drops one that is late, without waking the certifier.
 */
final class SignatureInbox {
    /** Signatures and certificates further ahead are dropped; this replica fetches them when it gets there. */
    private static final int MAX_HEIGHTS_AHEAD = 4096;

    private final NavigableMap<Long, SortedMap<Integer, ReplicaSignature>> signatures = new TreeMap<>();
    private long certifiedHeight;
    private long awaitedHeight;

    SignatureInbox(long certifiedHeight) {
        this.certifiedHeight = certifiedHeight;
    }

    synchronized boolean isExpected(long height) {
        return height > certifiedHeight && height <= certifiedHeight + MAX_HEIGHTS_AHEAD;
    }

    /** Returns whether the signature is the first for its height since {@link #take} was called for that height. */
    synchronized boolean add(long height, ReplicaSignature signature) {
        if (!isExpected(height)) {
            return false;
        }
        boolean awaited = height == awaitedHeight && !signatures.containsKey(height);
        signatures.computeIfAbsent(height, _ -> new TreeMap<>()).put(signature.getMemberIndex(), signature);
        return awaited;
    }

    synchronized Collection<ReplicaSignature> take(long height) {
        awaitedHeight = height;
        SortedMap<Integer, ReplicaSignature> taken = signatures.remove(height);
        return taken == null ? List.of() : taken.values();
    }

    /** Returns whether there are signatures for a later height, but none for {@code height}. */
    synchronized boolean hasGapAt(long height) {
        return !signatures.containsKey(height) && signatures.higherKey(height) != null;
    }

    synchronized void onCertified(long height) {
        certifiedHeight = height;
        signatures.remove(height);
    }

    synchronized void skipTo(long height) {
        certifiedHeight = height;
        signatures.headMap(height, true).clear();
    }
}
