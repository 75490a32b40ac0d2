package dev.troth.node.api;

import dev.troth.proto.BatchProof;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The distinct proofs among the receipts of one response. The receipts of one message batch share one instance. */
final class BatchProofTable {
    private final IdentityHashMap<BatchProof, Integer> indexesByProof = new IdentityHashMap<>();
    private final List<BatchProof> proofs = new ArrayList<>();

    /** Returns the index of {@code proof} in {@link #getProofs}. */
    int addProof(BatchProof proof) {
        return indexesByProof.computeIfAbsent(proof, _ -> {
            proofs.add(proof);
            return proofs.size() - 1;
        });
    }

    List<BatchProof> getProofs() {
        return proofs;
    }
}
