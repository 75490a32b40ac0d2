package dev.troth.core.escrow;

import dev.troth.core.escrow.event.PledgeEvent;

/** An event that was decided for {@code pledge}, and is not recorded yet. */
record PledgeChange(OwnPledge pledge, PledgeEvent event) {}
