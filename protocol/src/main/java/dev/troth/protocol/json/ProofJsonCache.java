package dev.troth.protocol.json;

import com.fasterxml.jackson.core.io.SerializedString;
import dev.troth.proto.BatchProof;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The JSON of recent batch proofs. A block's receipts share one instance, which is most of each response. Thread-safe. */
final class ProofJsonCache {
    static final int MAX_PROOF_BYTES = 8 << 10;

    private static final int SLOT_COUNT = 64;
    private static final AtomicReferenceArray<Entry> ENTRIES = new AtomicReferenceArray<>(SLOT_COUNT);

    /** The reference is weak because a proof can alias the bytes of a whole block. */
    private record Entry(WeakReference<BatchProof> proof, SerializedString json) {}

    private ProofJsonCache() {}

    static SerializedString getJson(BatchProof proof) {
        int slot = Math.floorMod(System.identityHashCode(proof), SLOT_COUNT);
        Entry entry = ENTRIES.get(slot);
        if (entry == null || !entry.proof().refersTo(proof)) {
            entry = new Entry(new WeakReference<>(proof), new SerializedString(Json.print(proof)));
            // The encoding is lazy and unsynchronized, so it must precede the publication.
            entry.json().asUnquotedUTF8();
            ENTRIES.set(slot, entry);
        }
        return entry.json();
    }
}
