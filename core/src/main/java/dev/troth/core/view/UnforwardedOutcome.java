package dev.troth.core.view;

import com.google.protobuf.ByteString;
import dev.troth.proto.Command;
import dev.troth.proto.ForwardOutcome;
import dev.troth.proto.MessageLocation;

/**
 * An outcome that another member has requested. The state has only the location of its receipt.
 *
 * @param isForwarded the message at {@code location} is a {@code ForwardedOutcome}, which contains the home's receipt
 */
public record UnforwardedOutcome(String roundId, MessageLocation location, boolean isForwarded) {
    /** A receipt is part of one block here and of one at each requester. */
    public static final int MAX_RECEIPT_BYTES = 4 << 20;

    /** Returns the command that answers the requests. It omits a {@code receipt} above {@link #MAX_RECEIPT_BYTES}. */
    public Command createCommand(ByteString receipt) {
        return Command.newBuilder()
                .setForwardOutcome(ForwardOutcome.newBuilder()
                        .setRoundId(roundId)
                        .setReceipt(receipt.size() > MAX_RECEIPT_BYTES ? ByteString.EMPTY : receipt))
                .build();
    }
}
