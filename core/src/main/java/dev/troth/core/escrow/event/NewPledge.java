package dev.troth.core.escrow.event;

import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;

/**
 * The {@link EscrowEvent} of kind {@code recorded}, which creates a pledge.
 *
 * @param otherProduct the resource's product is not the round's
 */
public record NewPledge(
        String roundId,
        String name,
        PledgeTerms terms,
        String subject,
        Window window,
        long deadlineMillis,
        boolean otherProduct) {}
