package dev.troth.core.home.settlement;

import dev.troth.core.closing.ClosingRound;
import java.util.BitSet;

/** What settlement reads of a round that has an outcome. */
public interface DecidedRound extends ClosingRound {
    Settlement getSettlement();

    /** Returns the effects that a standby call has displaced, until their notice. */
    BitSet getDisplaced();

    /** Returns the effects that were declined or have lost their condition. */
    BitSet selectCancelled();
}
