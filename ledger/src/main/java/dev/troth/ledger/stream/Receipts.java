package dev.troth.ledger.stream;

import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.BatchProof;
import dev.troth.proto.Federation;
import dev.troth.proto.Receipt;
import dev.troth.proto.StreamMessage;

/** Verifies receipts offline. For many receipts that share a {@link BatchProof}, use {@link VerifiedBatch}. */
public final class Receipts {
    private Receipts() {}

    /** Returns the home's receipt within the receipt of a {@code ForwardedOutcome} that this organization has accepted. */
    public static Receipt unwrapForwarded(Receipt receipt) {
        StreamMessage message = Protobufs.parseTrusted(
                StreamMessage.parser(), receipt.getMessage().getMessage(), "forwarded outcome");
        return Protobufs.parseTrusted(
                Receipt.parser(), message.getForwardedOutcome().getReceipt(), "forwarded receipt");
    }

    public static VerifiedMessage verify(Federation federation, Receipt receipt) throws VerificationException {
        return VerifiedBatch.verify(federation, receipt.getBatch()).verifyMessage(receipt.getMessage());
    }
}
