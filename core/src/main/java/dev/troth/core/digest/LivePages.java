package dev.troth.core.digest;

import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.round.AcceptedPledgeEncoding;
import dev.troth.core.round.PledgeStatePages;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.RoundRow;
import java.util.ArrayList;
import java.util.List;

/** The rows of the {@linkplain StateParts history} that hold pledges of live rounds. Loading or closing such a round reads them all. */
public final class LivePages {
    private LivePages() {}

    /** Reads only the live state of {@code store}. */
    public static List<byte[]> listKeys(StateReader store) {
        List<byte[]> keys = new ArrayList<>();
        Table.LIVE_PARTICIPATION.scanRows(
                store,
                ParticipationRow.parser(),
                row -> addKeys(keys, Table.PLEDGE_PAGE, row.getRoundId(), row.getOfferedCount() / PledgePage.CAPACITY));
        Table.LIVE_ROUND.scanRows(store, RoundRow.parser(), row -> {
            if (!row.getSettled()) {
                int chunkCount = row.getPledgeCount() / AcceptedPledgeEncoding.CHUNK_CAPACITY;
                addKeys(keys, Table.ACCEPTED_PLEDGE_CHUNK, row.getRoundId(), chunkCount);
                if (Rules.decode(row.getRulesVersion()).has(Feature.PLEDGE_STATE_PAGES)) {
                    for (int index = 1; index < PledgeStatePages.countPages(row.getPledgeCount()); index++) {
                        keys.add(Table.PLEDGE_STATE_PAGE.getKey(row.getRoundId(), index));
                    }
                }
            }
        });
        return keys;
    }

    private static void addKeys(List<byte[]> keys, Table table, String roundId, int pageCount) {
        for (int index = 0; index < pageCount; index++) {
            keys.add(table.getKey(roundId, index));
        }
    }
}
