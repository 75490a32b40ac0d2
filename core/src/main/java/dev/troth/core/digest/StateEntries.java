package dev.troth.core.digest;

import dev.troth.core.actor.PledgeRowEncoding;
import dev.troth.core.actor.WireReader;
import dev.troth.core.escrow.page.PledgeEncoding;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.round.AcceptedPledgeEncoding;
import dev.troth.core.state.Table;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.RoundRow;
import java.nio.ByteBuffer;

/**
 * Translates the store's rows into the logical entries that the digest covers. An entry does not show whether an actor is
 * live or retired, nor which page or pack holds something. Rows are read in place. Not thread-safe.
 */
final class StateEntries {
    /** Where the rows of one kind of actor keep its pledges. */
    private record Layout(
            Table liveTable, int countField, int lastPledgesField, Table pledgeTable, PledgeRowEncoding encoding) {}

    /** Part of the rules. One entry for each pledge would cost twice as much (journal/state-digest.md). */
    static final int PLEDGES_PER_ENTRY = 32;

    private static final int PLEDGE_FIELD_NUMBER = 1;

    private final Layout participations = new Layout(
            Table.LIVE_PARTICIPATION,
            ParticipationRow.OFFERED_COUNT_FIELD_NUMBER,
            ParticipationRow.LAST_PAGE_FIELD_NUMBER,
            Table.PLEDGE_PAGE,
            new PledgeEncoding());
    private final Layout rounds = new Layout(
            Table.LIVE_ROUND,
            RoundRow.PLEDGE_COUNT_FIELD_NUMBER,
            RoundRow.PARTIAL_CHUNK_FIELD_NUMBER,
            Table.ACCEPTED_PLEDGE_CHUNK,
            new AcceptedPledgeEncoding());
    private final Hasher hasher = new Hasher();
    private final WireWriter output = new WireWriter();

    /** Appends to {@code hashes} the hash of each entry in a row, or of one entry of a pack. */
    void hashEntries(byte[] key, byte[] value, EntryHashes hashes) {
        switch (Table.findByKey(key)) {
            case LIVE_PARTICIPATION, RETIRED_PARTICIPATION -> hashActor(participations, key, value, hashes);
            case LIVE_ROUND, ARCHIVED_ROUND -> hashActor(rounds, key, value, hashes);
            case PLEDGE_PAGE -> hashPledgeRow(participations, key, value, PledgePage.CAPACITY, hashes);
            case ACCEPTED_PLEDGE_CHUNK ->
                hashPledgeRow(rounds, key, value, AcceptedPledgeEncoding.CHUNK_CAPACITY, hashes);
            case null, default -> hashWholeRow(key, value, hashes);
        }
    }

    /** Appends to {@code hashes} the hash of the row as one entry. */
    void hashWholeRow(byte[] key, byte[] value, EntryHashes hashes) {
        hashes.add(beginEntry(key).put(value, 0, value.length));
    }

    /** The actor's own entry is its row without the field that has its last pledges. */
    private void hashActor(Layout layout, byte[] key, byte[] value, EntryHashes hashes) {
        long totalCount = 0;
        int lastCount = 0;
        int omittedStart = 0;
        int omittedEnd = 0;
        for (var reader = new WireReader(value, 0, value.length); reader.readField(); ) {
            if (reader.getFieldNumber() == layout.countField()) {
                totalCount = reader.getLong();
            } else if (reader.getFieldNumber() == layout.lastPledgesField()) {
                lastCount = layout.encoding().loadPledges(value, reader.getValueStart(), reader.getValueLength());
                omittedStart = reader.getFieldStart();
                omittedEnd = reader.getPosition();
            }
        }
        String roundId = Table.getId(key);
        hashPledges(layout, roundId, totalCount - lastCount, lastCount, hashes);
        hashes.add(beginEntry(layout.liveTable().getKey(roundId))
                .put(value, 0, omittedStart)
                .put(value, omittedEnd, value.length - omittedEnd));
    }

    private void hashPledgeRow(Layout layout, byte[] key, byte[] value, int rowCapacity, EntryHashes hashes) {
        long rowIndex = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
        int pledgeCount = layout.encoding().loadPledges(value, 0, value.length);
        hashPledges(layout, Table.getId(key), rowIndex * rowCapacity, pledgeCount, hashes);
    }

    /** Hashes the pledges that the layout's encoding has loaded. */
    private void hashPledges(Layout layout, String roundId, long firstIndex, int pledgeCount, EntryHashes hashes) {
        if (firstIndex % PLEDGES_PER_ENTRY != 0) {
            throw new InvariantViolation("a row of table=" + layout.pledgeTable() + " id=" + roundId
                    + " starts at index=" + firstIndex + ", expected a multiple of " + PLEDGES_PER_ENTRY);
        }
        for (int start = 0; start < pledgeCount; start += PLEDGES_PER_ENTRY) {
            output.clear();
            for (int position = start; position < Math.min(pledgeCount, start + PLEDGES_PER_ENTRY); position++) {
                int mark = output.beginMessage(PLEDGE_FIELD_NUMBER);
                layout.encoding().writePledge(position, output);
                output.endMessage(mark);
            }
            hashes.add(beginEntry(layout.pledgeTable().getKey(roundId, firstIndex + start))
                    .put(output.getBuffer(), 0, output.getSize()));
        }
    }

    private Hasher beginEntry(byte[] key) {
        return hasher.begin(HashDomain.STATE_ENTRY).putInt(key.length).put(key, 0, key.length);
    }
}
