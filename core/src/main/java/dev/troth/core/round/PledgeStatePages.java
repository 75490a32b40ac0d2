package dev.troth.core.round;

import static dev.troth.core.round.PledgeStatePage.CAPACITY;

import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.PledgeStatePageRow;
import dev.troth.proto.RoundRow;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The states of the pledges of a round of rules version 6. They are stored apart from the offers, so that neither the
 * decision nor an acknowledgement makes a checkpoint encode, hash and write a full chunk again. The first page is in
 * the round's row. Any other has a row once one of its states has changed, which is read on first use.
 */
public final class PledgeStatePages {
    /** The pages after the first, which most rounds lack. */
    private static final class FurtherPages {
        /** By page index. A page that was not read yet is null. */
        @Nullable
        PledgeStatePage[] pages = new PledgeStatePage[2];

        final BitSet changed = new BitSet();
        /** Those of {@link #pages} that the last checkpoint has. */
        final BitSet stored = new BitSet();
    }

    private final String roundId;
    private final StateReader store;
    private final PledgeStatePage firstPage;
    /** A page from this index on was begun after the round was read, so the store has no row to read. */
    private final int loadedPageCount;

    private @Nullable FurtherPages further;

    PledgeStatePages(RoundRow row, StateReader store) {
        this(row.getRoundId(), store, PledgeStatePage.fromRow(row.getFirstStates()), countPages(row.getPledgeCount()));
    }

    private PledgeStatePages(String roundId, StateReader store, PledgeStatePage firstPage, int loadedPageCount) {
        this.roundId = roundId;
        this.store = store;
        this.firstPage = firstPage;
        this.loadedPageCount = loadedPageCount;
    }

    public static int countPages(int pledgeCount) {
        return Math.ceilDiv(pledgeCount, CAPACITY);
    }

    AcceptedPledgeState getState(int index) {
        return getPage(index / CAPACITY).getState(index % CAPACITY);
    }

    void setState(int index, AcceptedPledgeState state) {
        getPage(index / CAPACITY).setState(index % CAPACITY, state);
        if (index >= CAPACITY && !(Mutation.STATE_PAGE_WRITTEN_ONCE.isActive() && isStored(index / CAPACITY))) {
            Objects.requireNonNull(further).changed.set(index / CAPACITY);
        }
    }

    /** Returns a read-only copy of the first {@code pledgeCount} states, which any thread may use. */
    PledgeStatePages createSnapshot(int pledgeCount) {
        var snapshot = new PledgeStatePages(roundId, store, firstPage.copyPage(), 0);
        if (pledgeCount > CAPACITY) {
            snapshot.further = new FurtherPages();
            snapshot.further.pages = new PledgeStatePage[countPages(pledgeCount)];
            Arrays.setAll(
                    snapshot.further.pages, pageIndex -> getPage(pageIndex).copyPage());
        }
        return snapshot;
    }

    PledgeStatePage copyFirstPage() {
        return firstPage.copyPage();
    }

    /** Adds the rows of the further pages that changed since the previous call. */
    void captureChanges(List<RowSource> sources) {
        FurtherPages pages = further;
        if (pages == null) {
            return;
        }
        pages.changed.stream().forEach(pageIndex -> {
            PledgeStatePage copy = getPage(pageIndex).copyPage();
            boolean isNewKey = !isStored(pageIndex);
            sources.add(output -> output.accept(Table.PLEDGE_STATE_PAGE
                    .encodeRow(copy.toRow(), roundId, pageIndex)
                    .withNewKey(isNewKey)));
        });
        pages.stored.or(pages.changed);
        pages.changed.clear();
    }

    private boolean isStored(int pageIndex) {
        return Objects.requireNonNull(further).stored.get(pageIndex);
    }

    private PledgeStatePage getPage(int pageIndex) {
        if (pageIndex == 0) {
            return firstPage;
        }
        if (further == null) {
            further = new FurtherPages();
        }
        if (pageIndex >= further.pages.length) {
            further.pages = Arrays.copyOf(further.pages, 2 * pageIndex);
        }
        PledgeStatePage page = further.pages[pageIndex];
        if (page == null) {
            PledgeStatePageRow row = pageIndex < loadedPageCount
                    ? Table.PLEDGE_STATE_PAGE.findRow(store, PledgeStatePageRow.parser(), roundId, pageIndex)
                    : null;
            page = PledgeStatePage.fromRow(Objects.requireNonNullElse(row, PledgeStatePageRow.getDefaultInstance()));
            further.pages[pageIndex] = page;
            further.stored.set(pageIndex, row != null);
        }
        return page;
    }
}
