package dev.troth.core.escrow;

import dev.troth.core.escrow.event.PledgeEvent;

/** An event for the resource of {@code pledge}. */
record PledgeChange(OwnPledge pledge, PledgeEvent event) {}
