package dev.troth.core.actor;

/** A message from another organization or from this one, either parsed or read in place. */
public sealed interface Inbound
        permits InboundMessage,
                PlainApplied,
                PlainAcknowledgements,
                ScannedOutcome,
                BystanderSummaries,
                FastPathPledgeMessage {
    String sender();

    String roundId();

    boolean isOffer();

    InboundMessage parseMessage();
}
