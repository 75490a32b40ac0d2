package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.MultisetHash;
import dev.troth.proto.MachineRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The sum of a state's entries.
 *
 * @param lanes from rules version 4, the sum of the live state and then that of the history; before it, one sum of both
 */
public record StateSum(ByteString lanes) {
    private static final int BATCH_SIZE = 16_384;

    /** Reads all of {@code store}, which must not change meanwhile, and uses every core. It trusts no stored digest. */
    public static StateSum computeSum(StateReader store) {
        RowSum sum = RowSum.createHistorySum();
        List<EncodedRow> batch = new ArrayList<>();
        Consumer<EncodedRow> visitor = row -> {
            batch.add(row);
            if (batch.size() == BATCH_SIZE) {
                addRows(sum, batch.parallelStream());
                batch.clear();
            }
        };
        MachineRow machine = Table.MACHINE.findRow(store, MachineRow.parser(), "");
        boolean isDivided =
                machine != null && Rules.decode(machine.getRulesVersion()).has(Feature.LIVE_STATE_DIGEST);
        RowSum live = RowSum.createLiveSum();
        visitRanges(store, StateParts.LIVE_RANGES, isDivided ? live::addRow : visitor);
        visitRanges(store, StateParts.HISTORY_RANGES, visitor);
        for (long packNumber = 0; packNumber < store.getPackCount(); packNumber++) {
            visitor.accept(Packs.toRow(store.readPack(packNumber)));
        }
        addRows(sum, batch.stream());
        return new StateSum(isDivided ? live.toBytes().concat(sum.toBytes()) : sum.toBytes());
    }

    /** Returns the {@code state_digest} of a header. */
    public ByteString getDigest() {
        return new Hasher().begin(HashDomain.STATE_SUM).put(lanes).finish();
    }

    public boolean hasLiveSum(RowSum live) {
        return isDivided() && lanes.startsWith(live.toBytes());
    }

    public boolean hasHistorySum(RowSum history) {
        return isDivided() && lanes.endsWith(history.toBytes());
    }

    /** Returns whether the live state has a sum of its own. */
    public boolean isDivided() {
        return lanes.size() == 2 * MultisetHash.BYTE_COUNT;
    }

    static void visitRanges(StateReader store, List<KeyRange> ranges, Consumer<EncodedRow> visitor) {
        ranges.forEach(range -> store.visitRows(range.getStart(), range.getEnd(), visitor));
    }

    private static void addRows(RowSum sum, Stream<EncodedRow> rows) {
        RowSum added = rows.collect(
                RowSum::createHistorySum,
                RowSum::addRow,
                (left, right) -> left.getHash().addAll(right.getHash()));
        sum.getHash().addAll(added.getHash());
    }
}
