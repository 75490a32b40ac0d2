package dev.troth.core.escrow;

import dev.troth.core.escrow.event.PledgeEvent;
import java.util.List;

/** An event for the resource of {@code pledge}. */
record PledgeChange(OwnPledge pledge, PledgeEvent event) {
    /** Returns whether the changes at {@code index} and after it are those of {@link OwnPledge#applyPlainEffect}. */
    static boolean startsPlainEffect(List<PledgeChange> changes, int index) {
        PledgeChange first = changes.get(index);
        if (!(first.event instanceof PledgeEvent.Resolved resolution) || index + 1 == changes.size()) {
            return false;
        }
        PledgeChange second = changes.get(index + 1);
        return resolution.detail() == null
                && second.event instanceof PledgeEvent.Issued effect
                && !effect.late()
                && second.pledge.getIndex() == first.pledge.getIndex()
                && first.pledge.isPlainHold();
    }
}
