package dev.troth.core.escrow;

import dev.troth.proto.EscrowEvent;

/** An event that was decided for a round's grant of {@code resource}, and is not recorded yet. */
record GrantChange(ResourceActor resource, EscrowEvent event) {}
