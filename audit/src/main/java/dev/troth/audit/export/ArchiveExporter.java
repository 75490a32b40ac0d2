package dev.troth.audit.export;

import dev.troth.audit.bundle.BundleExporter;
import dev.troth.audit.participant.ParticipantBundleWriter;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Event;
import dev.troth.proto.Slice;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Exports a round from an archive alone, with no running replica and no state store. It searches the blocks that the
 * index does not cover for the round's name, backwards, and parses them all only if the bundle needs a key history.
 */
public final class ArchiveExporter {
    private final BlockArchive archive;
    private final String roundId;
    private final IndexedHeights index;
    private final Map<String, List<Certificate>> keyHistories = new HashMap<>();
    private boolean keyHistoriesRead;

    public ArchiveExporter(BlockArchive archive, String roundId, IndexedHeights index) {
        this.archive = archive;
        this.roundId = roundId;
        this.index = index.truncateTo(archive.getHeight());
    }

    public String getOrganizationId() {
        return Certificates.getTrustedHeader(archive.read(archive.getHeight()).getCertificate())
                .getOrganizationId();
    }

    /** Writes the home's bundle, or returns false if the archive has no event of the round actor. */
    public boolean exportAsHome(OutputStream output) throws IOException {
        LongPredicate hasEvent =
                height -> !readEvents(height, Event.KindCase.ROUND).isEmpty();
        for (long height : listCandidates(hasEvent).reversed()) {
            if (hasEvent.test(height)) {
                new BundleExporter(archive::read, this::getKeyHistory).export(roundId, height, output);
                return true;
            }
        }
        return false;
    }

    /** Writes the participant's bundle. Returns false if the archive has no message of the round. */
    public boolean exportAsParticipant(OutputStream output) throws IOException {
        var writer = new ParticipantBundleWriter(roundId, getOrganizationId(), this::getKeyHistory, output);
        for (long height : listCandidates(this::hasAnnouncement)) {
            writer.addBlock(archive.read(height), _ -> {});
        }
        writer.finishBundle();
        return writer.hasMessages();
    }

    /** Returns the ascending heights that may concern the round, from the last one that {@code isFirst} accepts. */
    private List<Long> listCandidates(LongPredicate isFirst) {
        List<Long> descending = new ArrayList<>();
        for (long last = archive.getHeight(); last > index.indexedHeight(); last -= BlockSearch.RANGE_SIZE) {
            long first = Math.max(index.indexedHeight(), last - BlockSearch.RANGE_SIZE) + 1;
            for (long height : archive.searchBlocks(first, last, Identifiers.getName(roundId))
                    .reversed()) {
                descending.add(height);
                if (isFirst.test(height)) {
                    return descending.reversed();
                }
            }
        }
        descending.addAll(index.roundHeights().reversed());
        return descending.reversed();
    }

    private boolean hasAnnouncement(long height) {
        return readEvents(height, Event.KindCase.PARTICIPATION).stream()
                .anyMatch(event -> event.getParticipation().hasAnnounced());
    }

    private List<Event> readEvents(long height, Event.KindCase kind) {
        return BlockEvents.fromArchive(archive.read(height)).listActorEvents(kind, roundId);
    }

    private List<Certificate> getKeyHistory(String organizationId) {
        if (!keyHistoriesRead) {
            index.epochEndHeights().forEach(height -> collectEpochEnds(archive.read(height)));
            LongStream.rangeClosed(index.indexedHeight() + 1, archive.getHeight())
                    .mapToObj(archive::read)
                    .forEach(this::collectEpochEnds);
            keyHistoriesRead = true;
        }
        return keyHistories.getOrDefault(organizationId, List.of());
    }

    private void collectEpochEnds(ArchivedBlock block) {
        addIfEpochEnd(block.getCertificate());
        for (Slice slice : Slices.listAccepted(block)) {
            // The inbox verified only the entries that it lacked.
            int knownCount =
                    keyHistories.getOrDefault(slice.getSender(), List.of()).size();
            slice.getKeyHistoryList().stream().skip(knownCount).forEach(this::addIfEpochEnd);
            addIfEpochEnd(slice.getCertificate());
        }
    }

    private void addIfEpochEnd(Certificate certificate) {
        BlockHeader header = Certificates.getTrustedHeader(certificate);
        if (header.hasNextKeySet()) {
            keyHistories
                    .computeIfAbsent(header.getOrganizationId(), _ -> new ArrayList<>())
                    .add(certificate);
        }
    }
}
