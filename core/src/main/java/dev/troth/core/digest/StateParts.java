package dev.troth.core.digest;

import dev.troth.core.state.Table;
import dev.troth.core.store.KeyRange;
import java.util.List;

/**
 * Divides the rows that the digest covers. A start loads the <em>live state</em> into memory. The <em>history</em> is
 * read by key, and nothing bounds it.
 */
public final class StateParts {
    public static final List<KeyRange> LIVE_RANGES = KeyRange.listRanges(StateParts::isLive);

    /** Packs are history too, but have no key range. */
    public static final List<KeyRange> HISTORY_RANGES = KeyRange.listRanges(StateParts::isHistoryRow);

    private StateParts() {}

    /** Includes the chain state and the federation. */
    public static boolean isLive(byte[] key) {
        return (key[0] > 0 && key[0] < 0x30 && !isHistoryRow(key)) || key[0] == 0x40 || key[0] == 0x41;
    }

    public static boolean isHistoryRow(byte[] key) {
        return switch (Table.findByKey(key)) {
            case ENERGY_DAY,
                    RETIRED_PARTICIPATION,
                    PLEDGE_PAGE,
                    ARCHIVED_ROUND,
                    ACCEPTED_PLEDGE_CHUNK,
                    PLEDGE_STATE_PAGE -> true;
            case RESOURCE_METER, METER -> true;
            case null, default -> false;
        };
    }
}
