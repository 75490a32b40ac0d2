package dev.troth.core.escrow;

import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.PledgeRefused;
import org.jspecify.annotations.Nullable;

/**
 * What a pledge name is bound to: the fields of a {@link PledgeNameRow}.
 *
 * @param refused set for a pledge that this organization refused, which has no {@code index}
 */
record NameBinding(String roundId, int index, @Nullable PledgeRefused refused) {
    static NameBinding fromRow(PledgeNameRow row) {
        return new NameBinding(row.getRoundId(), row.getIndex(), row.hasRefused() ? row.getRefused() : null);
    }

    PledgeNameRow toRow() {
        PledgeNameRow.Builder row = PledgeNameRow.newBuilder().setRoundId(roundId);
        return (refused == null ? row.setIndex(index) : row.setRefused(refused)).build();
    }
}
