package dev.troth.core.escrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.Actor;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgePageRow;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One round as an organization in its audience knows it. It also stores that organization's pledges in the round, in
 * the order in which they were offered; the events of their resources' escrow actors change them.
 */
public final class Participation extends Actor {
    /** The order in which rounds get shared capacity: earliest deadline first. */
    public static final Comparator<Participation> PRIORITY =
            (first, second) -> first.deadlineMillis != second.deadlineMillis
                    ? Long.compare(first.deadlineMillis, second.deadlineMillis)
                    : first.getId().compareTo(second.getId());

    private static final PledgePage[] NO_PAGES = {};

    private final StateReader store;
    private final Resources resources;
    private final String homeId;

    private final RoundTerms terms;
    private final String product;
    private final Window window;
    private final long deadlineMillis;

    private boolean closing;
    private @Nullable OutcomeSummary outcome;
    private long outcomeSequence;
    private long outcomeHeight;

    /** A page that was not read from the store yet is null. */
    private @Nullable PledgePage[] fullPages;
    /** The pledges after the last full page, if there are any. Most rounds have no others, and need only one row. */
    private @Nullable PledgePage lastPage;

    private int offeredCount;
    private int acceptedCount;
    private long pledgedKw;

    // Derived from the pledges, and not rebuilt for a retired round, which accepts no message.
    private int lastNumber;
    private int answeredCount;
    private int unfinishedCount;

    // Maintained by PledgeLinks.
    int linkSlot;
    int linkCount;

    /** @param window equal to that of the row's terms */
    Participation(ParticipationRow row, Window window, StateReader store, Resources resources) {
        super(row.getRoundId(), row.getLog());
        this.store = store;
        this.resources = resources;
        // Interned, like the product: every pledge reads both, and a string that all rounds share stays in the cache.
        homeId = Identifiers.getOrganizationId(row.getRoundId()).intern();

        terms = row.getTerms();
        product = terms.getProduct().intern();
        this.window = window;
        deadlineMillis = terms.getDeadlineMillis();
        closing = row.getClosing();
        outcome = row.hasOutcome() ? row.getOutcome() : null;
        outcomeSequence = row.getOutcomeSequence();
        outcomeHeight = row.getOutcomeHeight();
        offeredCount = row.getOfferedCount();
        fullPages = getFullPageCount() == 0 ? NO_PAGES : new PledgePage[getFullPageCount()];
        lastPage = row.hasLastPage() ? PledgePage.fromRow(row.getLastPage()) : null;
        acceptedCount = row.getAcceptedCount();
        pledgedKw = row.getPledgedKw();
    }

    /** Reads every pledge of a round that was stored as live. */
    void indexPledges() {
        for (int index = 0; index < offeredCount; index++) {
            OwnPledge pledge = getPledge(index);
            unfinishedCount += pledge.isFinished() ? 0 : 1;
            if (!pledge.isPending()) {
                answeredCount++;
                lastNumber = pledge.getNumber();
            }
        }
    }

    void applyEvent(ParticipationEvent event, long height) {
        switch (event.getKindCase()) {
            case ANNOUNCED -> {} // The constructor took the terms.
            case CLOSING_OBSERVED -> closing = true;
            case OUTCOME_APPLIED -> {
                outcome = event.getOutcomeApplied();
                outcomeSequence = event.getSequence();
                outcomeHeight = height;
            }
            case KIND_NOT_SET -> throw new InvariantViolation("event without a kind: roundId=" + getId());
        }
    }

    /** Adds a pledge that has only a name and options. */
    OwnPledge addPledge(String pledgeName, ByteString options) {
        PledgePage page = lastPage != null ? lastPage : new PledgePage();
        page.addPledge(pledgeName.getBytes(UTF_8), options);
        if (page.size() == PledgePage.CAPACITY) {
            if (getFullPageCount() == fullPages.length) {
                fullPages = Arrays.copyOf(fullPages, 2 * fullPages.length + 1);
            }
            fullPages[getFullPageCount()] = page;
            lastPage = null;
        } else if (lastPage == null) {
            lastPage = page;
        }
        return new OwnPledge(this, offeredCount++, page);
    }

    /** Accounts for a change to {@code pledge}. */
    void updatePledge(OwnPledge pledge, OwnPledge.Contribution before, OwnPledge.Contribution after) {
        unfinishedCount += (before.finished() ? 1 : 0) - (after.finished() ? 1 : 0);
        pledgedKw += after.countedKw() - before.countedKw();
        if (before.pending() && !after.pending()) {
            answeredCount++;
            acceptedCount += pledge.wasAccepted() ? 1 : 0;
            lastNumber = pledge.getNumber();
        }
    }

    /** Prefetches what recording a pledge in each of {@code rounds} writes. Each loop follows one level of references. */
    public static void prefetchLastPages(List<@Nullable Participation> rounds, Prefetcher prefetcher) {
        List<PledgePage> pages = new ArrayList<>(rounds.size());
        for (Participation round : rounds) {
            if (round != null && round.lastPage != null) {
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

    /** Prefetches what checking and applying the home's next answer to each of {@code rounds} reads. */
    public static void prefetchAnswers(List<@Nullable Participation> rounds, Prefetcher prefetcher) {
        List<OwnPledge> pledges = new ArrayList<>(rounds.size());
        for (Participation round : rounds) {
            if (round != null && round.outcome == null && round.answeredCount < round.offeredCount) {
                pledges.add(round.getPledge(round.answeredCount));
            }
        }
        for (OwnPledge pledge : pledges) {
            pledge.page.prefetchPledge(pledge.slot, prefetcher);
        }
        for (OwnPledge pledge : pledges) {
            prefetcher.touch(pledge.getResourceId());
        }
    }

    /** Returns whether a pledge of this organization can still be committed. */
    public boolean hasLivePledge() {
        return linkCount > 0;
    }

    Resources getResources() {
        return resources;
    }

    public String getHomeId() {
        return homeId;
    }

    String getName() {
        // Not a field: the id is usually in the processor's cache, and a second string would not be.
        return getId().substring(homeId.length() + 1);
    }

    public RoundTerms getTerms() {
        return terms;
    }

    Window getWindow() {
        return window;
    }

    String getProduct() {
        return product;
    }

    public long getDeadlineMillis() {
        return deadlineMillis;
    }

    /** Returns whether the home has shown, by a Prepare or an Outcome, that it accepts no more changes. */
    boolean isClosed() {
        return closing || outcome != null;
    }

    public @Nullable OutcomeSummary getOutcome() {
        return outcome;
    }

    public @Nullable MessageLocation getOutcomeLocation() {
        return outcome == null
                ? null
                : MessageLocation.newBuilder()
                        .setSender(homeId)
                        .setSequence(outcomeSequence)
                        .setHeight(outcomeHeight)
                        .build();
    }

    OwnPledge getPledge(int index) {
        return new OwnPledge(this, index, getPage(Objects.checkIndex(index, offeredCount)));
    }

    /** Captures one page for any thread. A page that is not in memory is decoded by the result, and not retained. */
    Supplier<PledgePage> capturePageForRead(int pageIndex) {
        PledgePage page = pageIndex == getFullPageCount() ? lastPage : fullPages[pageIndex];
        if (page != null) {
            PledgePage snapshot = page.createSnapshot();
            return () -> snapshot;
        }
        Supplier<PledgePageRow> row = Table.PLEDGE_PAGE.captureRow(store, PledgePageRow.parser(), getId(), pageIndex);
        return () -> PledgePage.fromRow(row.get());
    }

    int getOfferedCount() {
        return offeredCount;
    }

    /** The home answers offers in order, so this is also the index of the pledge that its next answer concerns. */
    int getAnsweredCount() {
        return answeredCount;
    }

    int getAcceptedCount() {
        return acceptedCount;
    }

    /** Returns the highest number that the home gave to a pledge of this organization, or 0. */
    int getLastNumber() {
        return lastNumber;
    }

    /** Returns the pledge at or after {@code firstIndex} to which the home gave {@code number}, or null. */
    @Nullable
    OwnPledge findPledge(int number, int firstIndex) {
        int low = firstIndex;
        int high = answeredCount;
        // A message usually lists consecutive pledges, so the search starts at firstIndex and not in the middle.
        for (int probe = low; low < high; probe = (low + high) >>> 1) {
            if (getPage(probe).get(probe % PledgePage.CAPACITY, PledgeField.NUMBER) < number) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        OwnPledge pledge = low < answeredCount ? getPledge(low) : null;
        return pledge != null && pledge.wasAccepted() && pledge.getNumber() == number ? pledge : null;
    }

    long getPledgedKw() {
        return pledgedKw;
    }

    @Override
    public boolean isRetired() {
        return outcome != null && unfinishedCount == 0;
    }

    @Override
    public void captureChanges(List<RowSource> sources) {
        ParticipationRow.Builder row = ParticipationRow.newBuilder()
                .setRoundId(getId())
                .setTerms(terms)
                .setClosing(closing)
                .setOutcomeSequence(outcomeSequence)
                .setOutcomeHeight(outcomeHeight)
                .setOfferedCount(offeredCount)
                .setAcceptedCount(acceptedCount)
                .setPledgedKw(pledgedKw);
        if (outcome != null) {
            row.setOutcome(outcome);
        }
        PledgePage lastPledges = lastPage == null ? null : lastPage.capture();
        sources.add(captureRow(
                log -> (lastPledges == null ? row : row.setLastPage(lastPledges.toRow()))
                        .setLog(log)
                        .build(),
                Table.LIVE_PARTICIPATION,
                Table.RETIRED_PARTICIPATION));
        for (int pageIndex = 0; pageIndex < getFullPageCount(); pageIndex++) {
            PledgePage page = fullPages[pageIndex];
            if (page != null && page.isChanged()) {
                sources.add(capturePage(getId(), pageIndex, page.capture()));
            }
        }
    }

    private static RowSource capturePage(String roundId, int pageIndex, PledgePage page) {
        return output -> output.accept(Table.PLEDGE_PAGE.encodeRow(page.toRow(), roundId, pageIndex));
    }

    private int getFullPageCount() {
        return offeredCount / PledgePage.CAPACITY;
    }

    private PledgePage getPage(int pledgeIndex) {
        int pageIndex = pledgeIndex / PledgePage.CAPACITY;
        if (pageIndex == getFullPageCount()) {
            return Objects.requireNonNull(lastPage);
        }
        PledgePage page = fullPages[pageIndex];
        if (page == null) {
            page = PledgePage.fromRow(Table.PLEDGE_PAGE.getRow(store, PledgePageRow.parser(), getId(), pageIndex));
            fullPages[pageIndex] = page;
        }
        return page;
    }
}
