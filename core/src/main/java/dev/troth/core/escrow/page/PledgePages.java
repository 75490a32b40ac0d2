package dev.troth.core.escrow.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgePageRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The pages that hold an organization's pledges in one round, in the order in which they were offered. It is a base
 * class, and not a field, to save each pledge a cache miss.
 */
public abstract class PledgePages {
    private static final PledgePage[] NO_PAGES = {};

    private final String roundId;
    private final StateReader store;

    /** A page that was not read from the store yet is null. */
    private @Nullable PledgePage[] fullPages;
    /** The pledges after the last full page, if there are any. Most rounds have no others, and need only one row. */
    private @Nullable PledgePage lastPage;

    private int offeredCount;

    protected PledgePages(ParticipationRow row, StateReader store) {
        this.store = store;
        roundId = row.getRoundId();
        offeredCount = row.getOfferedCount();
        fullPages = getFullPageCount() == 0 ? NO_PAGES : new PledgePage[getFullPageCount()];
        lastPage = row.hasLastPage() ? PledgePage.fromRow(row.getLastPage()) : null;
    }

    public static int getSlot(int pledgeIndex) {
        return pledgeIndex % PledgePage.CAPACITY;
    }

    /** Returns the round's id. */
    public final String getId() {
        return roundId;
    }

    /** Returns the number of pledges, including the pending and refused ones. */
    public final int getOfferedCount() {
        return offeredCount;
    }

    /** Adds a pledge that has only a name and options, and returns its page. */
    protected final PledgePage appendPledge(String name, ByteString options) {
        PledgePage page = lastPage != null ? lastPage : new PledgePage();
        page.addPledge(name.getBytes(UTF_8), options);
        if (page.size() == PledgePage.CAPACITY) {
            if (getFullPageCount() == fullPages.length) {
                fullPages = Arrays.copyOf(fullPages, 2 * fullPages.length + 1);
            }
            fullPages[getFullPageCount()] = page;
            lastPage = null;
        } else if (lastPage == null) {
            lastPage = page;
        }
        offeredCount++;
        return page;
    }

    protected final PledgePage getPage(int pledgeIndex) {
        int pageIndex = Objects.checkIndex(pledgeIndex, offeredCount) / PledgePage.CAPACITY;
        if (pageIndex == getFullPageCount()) {
            return Objects.requireNonNull(lastPage);
        }
        PledgePage page = fullPages[pageIndex];
        if (page == null) {
            page = PledgePage.fromRow(Table.PLEDGE_PAGE.getRow(store, PledgePageRow.parser(), roundId, pageIndex));
            fullPages[pageIndex] = page;
        }
        return page;
    }

    /** Captures one page for any thread. A page that is not in memory is decoded by the result, and not retained. */
    public final Supplier<PledgePage> capturePageForRead(int pageIndex) {
        PledgePage page = pageIndex == getFullPageCount() ? lastPage : fullPages[pageIndex];
        if (page != null) {
            PledgePage snapshot = page.createSnapshot();
            return () -> snapshot;
        }
        Supplier<PledgePageRow> row = Table.PLEDGE_PAGE.captureRow(store, PledgePageRow.parser(), roundId, pageIndex);
        return () -> PledgePage.fromRow(row.get());
    }

    /** Captures the pledges after the last full page. The result adds them to the round's row, on any thread. */
    public final UnaryOperator<ParticipationRow.Builder> captureLastPage() {
        if (lastPage == null) {
            return UnaryOperator.identity();
        }
        PledgePage page = lastPage.capture();
        return row -> row.setLastPage(page.toRow());
    }

    /** Adds the rows of the full pages that changed since the previous call. */
    public final void captureFullPages(List<RowSource> sources) {
        for (int pageIndex = 0; pageIndex < getFullPageCount(); pageIndex++) {
            PledgePage page = fullPages[pageIndex];
            if (page != null && page.isChanged()) {
                sources.add(capturePage(roundId, pageIndex, page.capture()));
            }
        }
    }

    /** Prefetches what adding a pledge to each of {@code rounds} writes. Each loop follows one level of references. */
    public static void prefetchLastPages(List<? extends PledgePages> rounds, Prefetcher prefetcher) {
        List<PledgePage> pages = new ArrayList<>(rounds.size());
        for (PledgePages round : rounds) {
            if (round.lastPage != null) {
                pages.add(round.lastPage);
            }
        }
        for (PledgePage page : pages) {
            prefetcher.touch(page.size());
        }
        for (PledgePage page : pages) {
            page.prefetchEnd(prefetcher);
        }
    }

    private static RowSource capturePage(String roundId, int pageIndex, PledgePage page) {
        return output -> output.accept(Table.PLEDGE_PAGE.encodeRow(page.toRow(), roundId, pageIndex));
    }

    private int getFullPageCount() {
        return offeredCount / PledgePage.CAPACITY;
    }
}
