package dev.troth.audit.export;

import dev.troth.audit.bundle.BundleExporter;
import dev.troth.audit.participant.BlockMessages;
import dev.troth.audit.participant.ParticipantBundleWriter;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Slice;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Exports a round from an archive alone, with no running replica and no state store. It searches the blocks that the
 * index does not cover backwards, and reads them all only if the bundle needs a key history.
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
        this.index = index;
    }

    public String getOrganizationId() {
        return Certificates.getTrustedHeader(archive.read(archive.getHeight()).getCertificate())
                .getOrganizationId();
    }

    /** Writes the home's bundle, or returns false if the archive has no event of the round actor. */
    public boolean exportAsHome(OutputStream output) throws IOException {
        for (long height : iterateCandidates()) {
            if (!BlockEvents.fromArchive(archive.read(height))
                    .listRoundEvents(roundId)
                    .isEmpty()) {
                new BundleExporter(archive::read, this::getKeyHistory).export(roundId, height, output);
                return true;
            }
        }
        return false;
    }

    /** Writes the participant's bundle. Returns false if the archive has no message of the round. */
    public boolean exportAsParticipant(OutputStream output) throws IOException {
        var writer = new ParticipantBundleWriter(roundId, getOrganizationId(), this::getKeyHistory, output);
        List<Long> heights = new ArrayList<>();
        for (long height : iterateCandidates()) {
            List<BlockMessages.Entry> entries =
                    BlockMessages.listEntries(archive.read(height), Identifiers.getOrganizationId(roundId)::equals);
            if (entries.stream().anyMatch(entry -> entry.roundId().equals(roundId))) {
                heights.add(height);
                if (hasAnnouncement(height)) {
                    break;
                }
            }
        }
        for (long height : heights.reversed()) {
            writer.addBlock(archive.read(height));
        }
        writer.finishBundle();
        return writer.hasMessages();
    }

    /** Returns the heights that may concern the round, descending. */
    private Iterable<Long> iterateCandidates() {
        return () -> Stream.concat(
                        LongStream.iterate(
                                        archive.getHeight(),
                                        height -> height > index.indexedHeight(),
                                        height -> height - 1)
                                .boxed(),
                        index.roundHeights().reversed().stream())
                .iterator();
    }

    private boolean hasAnnouncement(long height) {
        return BlockEvents.fromArchive(archive.read(height)).list().stream()
                .anyMatch(event -> event.getActorId().equals(roundId)
                        && event.getParticipation().hasAnnounced());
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
                    .add(Certificates.copyWithoutLink(certificate));
        }
    }
}
