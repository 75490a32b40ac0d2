package dev.troth.ledger.stream;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.BatchProof;
import dev.troth.proto.Federation;
import dev.troth.proto.Receipt;

/** Verifies receipts offline. For many receipts that share a {@link BatchProof}, use {@link VerifiedBatch}. */
public final class Receipts {
    private Receipts() {}

    public static VerifiedMessage verify(Federation federation, Receipt receipt) throws VerificationException {
        return VerifiedBatch.verify(federation, receipt.getBatch()).verifyMessage(receipt.getMessage());
    }
}
