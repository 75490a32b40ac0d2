package dev.troth.audit.export;

import dev.troth.audit.participant.ParticipantBundleWriter;
import dev.troth.core.view.RoundView;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Event;
import dev.troth.proto.Round;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Exports a participant's bundle at a replica, which has state and no index of messages. It searches the blocks from the
 * round's announcement until it has every message that the state implies.
 */
public final class ParticipantExporter {
    /** A stream that a retirement closed never gets the outstanding messages, so the search for them must end. */
    private static final long MAX_TRAILING_MILLIS = Duration.ofDays(1).toMillis();

    private final LongFunction<ArchivedBlock> readBlock;
    private final BlockSearch search;
    private final Function<String, List<Certificate>> getKeyHistory;

    public ParticipantExporter(
            LongFunction<ArchivedBlock> readBlock,
            BlockSearch search,
            Function<String, List<Certificate>> getKeyHistory) {
        this.readBlock = readBlock;
        this.search = search;
        this.getKeyHistory = getKeyHistory;
    }

    /**
     * Writes the bundle of another organization's round.
     *
     * @param readPage returns the round with the page of pledges after a cursor
     * @param getCertifiedHeight returns a height that covers the pages that were read
     * @param output is flushed before each range of blocks, and ends the search by throwing
     */
    public void export(Function<String, RoundView> readPage, LongSupplier getCertifiedHeight, OutputStream output)
            throws IOException {
        OutstandingMessages outstanding = new OutstandingMessages();
        RoundView view;
        Round round = Round.getDefaultInstance();
        do {
            view = readPage.apply(round.getNextCursor());
            round = view.toProto();
            round.getPledgesList().forEach(outstanding::expectPledge);
        } while (!round.getNextCursor().isEmpty());

        long lastHeight = getCertifiedHeight.getAsLong();
        BlockHeader lastEventHeader = readHeader(view.getLastEventHeight());
        long requiredHeight = round.getDecidedAtMillis() == 0 ? lastHeight : lastEventHeader.getHeight();
        var writer =
                new ParticipantBundleWriter(round.getId(), lastEventHeader.getOrganizationId(), getKeyHistory, output);
        long searchedHeight = findAnnouncementHeight(round.getId(), lastEventHeader.getHeight()) - 1;
        while (searchedHeight < requiredHeight
                || (searchedHeight < lastHeight
                        && !writer.hasAbandonment()
                        && awaitsMessages(outstanding, lastEventHeader, searchedHeight))) {
            output.flush();
            long firstHeight = searchedHeight + 1;
            searchedHeight = Math.min(
                    searchedHeight + BlockSearch.RANGE_SIZE,
                    searchedHeight < requiredHeight ? requiredHeight : lastHeight);
            for (long height : search.searchBlocks(firstHeight, searchedHeight, Identifiers.getName(round.getId()))) {
                if (height <= requiredHeight || !outstanding.isEmpty()) {
                    writer.addBlock(readBlock.apply(height), outstanding::recordMessage);
                }
            }
        }
        writer.finishBundle();
    }

    private boolean awaitsMessages(OutstandingMessages outstanding, BlockHeader lastEventHeader, long height) {
        return !outstanding.isEmpty()
                && readHeader(height).getTimeMillis() - MAX_TRAILING_MILLIS
                        < Math.max(lastEventHeader.getTimeMillis(), outstanding.getWindowEndMillis());
    }

    private long findAnnouncementHeight(String roundId, long lastEventHeight) {
        long height = lastEventHeight;
        while (true) {
            Event first = BlockEvents.fromArchive(readBlock.apply(height))
                    .listActorEvents(Event.KindCase.PARTICIPATION, roundId)
                    .getFirst();
            if (first.getPreviousHeight() == 0) {
                return height;
            }
            height = first.getPreviousHeight();
        }
    }

    private BlockHeader readHeader(long height) {
        return Certificates.getTrustedHeader(readBlock.apply(height).getCertificate());
    }
}
