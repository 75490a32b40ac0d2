package dev.troth.core.escrow;

import dev.troth.core.participation.Participation;
import dev.troth.core.participation.PledgeSnapshot;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.Window;
import java.util.Comparator;

/** Identifies one of this organization's pledges by its position in its round. */
record PledgeHandle(Participation round, int index) {
    static final Comparator<PledgeHandle> PRIORITY = (first, second) -> first.round.equals(second.round)
            ? Integer.compare(first.index, second.index)
            : Participation.PRIORITY.compare(first.round, second.round);

    PledgeRecord getRecord() {
        return round.getPledge(index);
    }

    Window getWindow() {
        return round.getWindow();
    }

    PledgeView toView() {
        return new PledgeSnapshot(round.getId(), getRecord());
    }
}
