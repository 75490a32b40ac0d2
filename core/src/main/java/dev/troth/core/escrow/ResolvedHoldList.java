package dev.troth.core.escrow;

import dev.troth.proto.Disposition;
import java.util.List;

/** The firm pledges of one outcome whose holds end later. See {@link PostponedHolds}. */
record ResolvedHoldList(List<OwnPledge> pledges, List<Disposition> dispositions, boolean late) {
    static final ResolvedHoldList EMPTY = new ResolvedHoldList(List.of(), List.of(), /* late= */ false);
}
