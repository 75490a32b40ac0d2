package dev.troth.core.escrow;

import dev.troth.core.wire.WireWriter;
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

    /** Writes the fields of a {@link PledgeNameRow}. */
    void writeRow(WireWriter output) {
        output.writeIdentifier(PledgeNameRow.ROUND_ID_FIELD_NUMBER, roundId);
        if (refused == null) {
            output.writePresentLong(PledgeNameRow.INDEX_FIELD_NUMBER, index);
        } else {
            output.writeMessage(PledgeNameRow.REFUSED_FIELD_NUMBER, refused);
        }
    }
}
