package dev.troth.core.escrow;

import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.HoldsDeferred;
import java.util.BitSet;
import java.util.List;

/**
 * What one {@code outcome_applied} event does to the round's pledges, in place of their resources' events.
 *
 * @param pledges every accepted pledge of this organization, ascending by number
 * @param resolutions parallel to {@code pledges}
 * @param issuedIndexes the pledges that get their effect now, by {@link OwnPledge#getIndex}
 */
record DeferredOutcome(
        List<OwnPledge> pledges, List<PledgeEvent.Resolved> resolutions, BitSet issuedIndexes, boolean late) {
    boolean commitsOrRetainsPledge() {
        for (PledgeEvent.Resolved resolution : resolutions) {
            if (MessageDecision.commitsOrRetains(resolution)) {
                return true;
            }
        }
        return false;
    }

    HoldsDeferred toProto(ClosureEntry entry, long timeMillis) {
        HoldsDeferred.Builder event = HoldsDeferred.newBuilder()
                .setTimeMillis(timeMillis)
                .setDispositions(entry.getDispositions())
                .setLate(late);
        if (entry.getDetailsCount() > 0) {
            event.addAllDetails(entry.getDetailsList());
        }
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            if (resolutions.get(position).committedKw() > 0 && !issuedIndexes.get(pledge.getIndex())) {
                event.addUnissued(pledge.getNumber());
            }
        }
        return event.build();
    }
}
