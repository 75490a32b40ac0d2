package dev.troth.core.view;

import dev.troth.proto.MessageLocation;

/**
 * An outcome that another member has requested. The state has only the location of its receipt.
 *
 * @param isForwarded the message at {@code location} is a {@code ForwardedOutcome}, which contains the home's receipt
 */
public record UnforwardedOutcome(String roundId, MessageLocation location, boolean isForwarded) {}
