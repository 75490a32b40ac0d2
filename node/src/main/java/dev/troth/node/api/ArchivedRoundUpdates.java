package dev.troth.node.api;

import static java.util.Objects.requireNonNull;

import dev.troth.core.view.RoundUpdates;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.node.api.feed.RoundCursor;
import dev.troth.node.api.feed.RoundFeed.Entry;
import dev.troth.node.api.feed.RoundFeed.Range;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.Event;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdate;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Derives the round feed from archived blocks, where its index has a gap. */
final class ArchivedRoundUpdates {
    private static final int MAX_BLOCK_COUNT = 500;

    /** The terms of each round cost the fold thread a read of the store. */
    private static final int MAX_UPDATE_COUNT = 100;

    private final ReplicaService replica;
    private final Executor diskExecutor;

    ArchivedRoundUpdates(ReplicaService replica, Executor diskExecutor) {
        this.replica = replica;
        this.diskExecutor = diskExecutor;
    }

    /** Returns the next few updates from {@code start}. {@code end} is the first position of a block. */
    CompletableFuture<Range> readRange(long start, long end) {
        return CompletableFuture.supplyAsync(
                        () -> readWithoutTerms(start, end),
                        replica.getHistory().selectExecutor(RoundCursor.getHeight(start), diskExecutor))
                .thenCompose(range -> replica.read(true, queries -> addTerms(queries, range)));
    }

    private Range readWithoutTerms(long start, long end) {
        List<Entry> entries = new ArrayList<>();
        long firstHeight = RoundCursor.getHeight(start);
        long endHeight = Math.min(RoundCursor.getHeight(end), firstHeight + MAX_BLOCK_COUNT);
        for (long height = firstHeight; height < endHeight; height++) {
            if (replica.getHistory().isOffloaded(height) != replica.getHistory().isOffloaded(firstHeight)
                    && height > firstHeight) {
                return new Range(entries, RoundCursor.getPosition(height, 0));
            }
            BlockEvents events = BlockEvents.fromArchive(replica.getHistory().readBlock(height));
            int index = 0;
            for (Event event : events.list(Event.KindCase.PARTICIPATION)) {
                RoundUpdate update = RoundUpdates.fromEvent(
                        event.getActorId(),
                        RoundTerms.getDefaultInstance(),
                        event.getParticipation(),
                        /* isParticipant= */ false);
                if (update == null) {
                    continue;
                }
                long position = RoundCursor.getPosition(height, index++);
                if (entries.size() == MAX_UPDATE_COUNT) {
                    return new Range(entries, position);
                }
                if (position >= start) {
                    entries.add(new Entry(position, update));
                }
            }
        }
        return new Range(entries, RoundCursor.getPosition(endHeight, 0));
    }

    /** An outcome's event has no terms, and does not say whether this organization is a participant. */
    private Range addTerms(StateQueries queries, Range range) {
        List<Entry> entries = new ArrayList<>();
        for (Entry entry : range.entries()) {
            Round round = requireNonNull(queries.getRoundSummary(entry.update().getId()))
                    .toProto();
            RoundUpdate.Builder update = entry.update().toBuilder().setTerms(round.getTerms());
            if (round.getPledgeCount() > 0
                    || Identifiers.getOrganizationId(round.getId()).equals(replica.getOrganizationId())) {
                update.clearBystander();
            }
            entries.add(new Entry(entry.position(), update.build()));
        }
        return new Range(entries, range.end());
    }
}
