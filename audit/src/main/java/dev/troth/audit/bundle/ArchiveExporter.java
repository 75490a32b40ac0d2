package dev.troth.audit.bundle;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Slice;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Exports a round from an archive alone, with no running replica and no state store. It searches backwards for the
 * round's last event, and reads the archive from its start only if the bundle needs a key history.
 */
public final class ArchiveExporter {
    private final BlockArchive archive;
    private final Map<String, List<Certificate>> keyHistories = new HashMap<>();
    private boolean keyHistoriesRead;

    public ArchiveExporter(BlockArchive archive) {
        this.archive = archive;
    }

    /** Returns the height of the round actor's last event, or 0 if the archive has none. */
    public long findLastEventHeight(String roundId) {

        long height = archive.getHeight();
        while (height > 0
                && BlockEvents.fromArchive(archive.read(height))
                        .listRoundEvents(roundId)
                        .isEmpty()) {
            height--;
        }
        return height;
    }

    public void export(String roundId, long lastEventHeight, OutputStream output) throws IOException {
        new BundleExporter(archive::read, this::getKeyHistory).export(roundId, lastEventHeight, output);
    }

    private List<Certificate> getKeyHistory(String organizationId) {
        if (!keyHistoriesRead) {
            LongStream.rangeClosed(1, archive.getHeight())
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
