package dev.troth.core.escrow.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.StoredBytes;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.PledgeRange;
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

    /** The full pages that the last checkpoint has. */
    private int storedPageCount;
    /** Whether pages drop their large options from the heap. */
    private boolean released;

    protected PledgePages(ParticipationRow row, StateReader store) {
        this.store = store;
        roundId = row.getRoundId();
        offeredCount = row.getOfferedCount();
        storedPageCount = getFullPageCount();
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
            Supplier<PledgePageRow> reader = createPageReader(store, roundId, pageIndex);
            page = PledgePage.fromRow(reader.get());
            if (released) {
                page.releaseRecords(reader);
            }
            fullPages[pageIndex] = page;
        }
        return page;
    }

    /** Runs {@code action}, which must add no pledge, and drops the pages that it read from the store and did not change. */
    public final void runWithoutCachingPages(Runnable action) {
        @Nullable PledgePage[] residentPages = fullPages.clone();
        action.run();
        for (int pageIndex = 0; pageIndex < residentPages.length; pageIndex++) {
            PledgePage page = fullPages[pageIndex];
            if (page != null && !page.isChanged()) {
                fullPages[pageIndex] = residentPages[pageIndex];
            }
        }
    }

    /** Drops large options from the heap, also of pages that are read later. The store must have the round as retired. */
    public final void releaseStoredBytes() {
        if (released) {
            return;
        }
        released = true;
        for (int pageIndex = 0; pageIndex < getFullPageCount(); pageIndex++) {
            PledgePage page = fullPages[pageIndex];
            if (page != null) {
                page.releaseRecords(createPageReader(store, roundId, pageIndex));
            }
        }
        if (lastPage != null) {
            lastPage.releaseRecords(createLastPageReader(store, roundId));
        }
    }

    /** Returns the length of the names and options in the round's own row. */
    public final int getLastPageLength() {
        return lastPage == null ? 0 : lastPage.getRecordsLength();
    }

    /** Returns the length of the names and options in the row of a page, or 0 if the page has no row of its own. */
    public final int getFullPageLength(int pageIndex) {
        return pageIndex == getFullPageCount()
                ? 0
                : getPage(pageIndex * PledgePage.CAPACITY).getRecordsLength();
    }

    /** Returns whether the result of {@link #captureLastPage} reads the store. */
    public final boolean isLastPageReleased() {
        return lastPage != null && lastPage.isReleased();
    }

    /** Captures one page for any thread. A page that is not in memory stays so, and the result holds no large options of it. */
    public final PledgeRange.Chunk<PledgePage> capturePageForRead(int pageIndex) {
        PledgePage page = pageIndex == getFullPageCount() ? lastPage : fullPages[pageIndex];
        if (page == null) {
            byte[] value = Table.PLEDGE_PAGE.getValue(store, roundId, pageIndex);
            if (value.length < StoredBytes.MIN_LENGTH) {
                return new PledgeRange.Chunk<>(() -> decodePage(value), value.length);
            }
            page = decodePage(value);
            page.releaseRecords(createPageReader(store, roundId, pageIndex));
        }
        PledgePage snapshot = page.createSnapshot();
        return new PledgeRange.Chunk<>(() -> snapshot, snapshot.getRecordsLength());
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
                sources.add(capturePage(roundId, pageIndex, page.capture(), pageIndex >= storedPageCount));
            }
        }
        storedPageCount = getFullPageCount();
    }

    /** Returns the estimated heap size of all pages. One that was not read yet counts as a large one. */
    public final long estimatePageBytes() {
        long bytes = lastPage == null ? 0 : lastPage.estimateHeapBytes();
        for (int pageIndex = 0; pageIndex < getFullPageCount(); pageIndex++) {
            PledgePage page = fullPages[pageIndex];
            bytes += page == null ? 2L * StoredBytes.MIN_LENGTH : page.estimateHeapBytes();
        }
        return bytes;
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

    private static RowSource capturePage(String roundId, int pageIndex, PledgePage page, boolean isNewKey) {
        return output -> output.accept(Table.PLEDGE_PAGE
                .createRow(page::toRow, page.isReleased(), roundId, pageIndex)
                .withNewKey(isNewKey));
    }

    private static PledgePage decodePage(byte[] value) {
        return PledgePage.fromRow(Table.PLEDGE_PAGE.parseValue(PledgePageRow.parser(), value));
    }

    /** Static, so that a view of one page does not retain the others. */
    private static Supplier<PledgePageRow> createPageReader(StateReader store, String roundId, int pageIndex) {
        return () -> Table.PLEDGE_PAGE.getRow(store, PledgePageRow.parser(), roundId, pageIndex);
    }

    private static Supplier<PledgePageRow> createLastPageReader(StateReader store, String roundId) {
        return () -> Table.RETIRED_PARTICIPATION
                .getRow(store, ParticipationRow.parser(), roundId)
                .getLastPage();
    }

    private int getFullPageCount() {
        return offeredCount / PledgePage.CAPACITY;
    }
}
