package dev.troth.core.closing;

import java.util.BitSet;

/**
 * What causes a round's next evaluation, besides a message to it.
 *
 * @param awaitedPeers the indexes in the audience of the organizations whose next ProbeAnswer does
 */
public record Wait(long untilMillis, BitSet awaitedPeers) {
    public Wait(long untilMillis) {
        this(untilMillis, new BitSet(0));
    }
}
