package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.WireBody;
import dev.troth.core.actor.WireWriter;
import dev.troth.core.escrow.page.PledgeEncoding;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.round.AcceptedPledgeEncoding;
import dev.troth.core.state.Table;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgePageRow;
import dev.troth.proto.RoundRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Translates the store's rows into the logical entries that the digest covers. An entry does not show whether an actor is
 * live or retired, nor which page or pack holds something. Not thread-safe.
 */
final class StateEntries {
    /** Part of the rules. One entry for each pledge would cost twice as much (journal/state-digest.md). */
    static final int PLEDGES_PER_ENTRY = 32;

    private static final int PLEDGE_FIELD_NUMBER = 1;

    private final Hasher hasher = new Hasher();
    private final WireWriter output = new WireWriter();

    /** Returns the hash of each entry in a row, or of one entry of a pack. */
    List<ByteString> hashEntries(byte[] key, byte[] value) {
        Table table = Table.findByKey(key);
        return switch (table) {
            case LIVE_PARTICIPATION, RETIRED_PARTICIPATION ->
                hashParticipation(table.parseValue(ParticipationRow.parser(), value));
            case LIVE_ROUND, RETIRED_ROUND -> hashRound(table.parseValue(RoundRow.parser(), value));
            case PLEDGE_PAGE ->
                hashPage(
                        Table.getId(key),
                        getLastSuffix(key) * PledgePage.CAPACITY,
                        table.parseValue(PledgePageRow.parser(), value));
            case ACCEPTED_PLEDGE_CHUNK ->
                hashChunk(
                        Table.getId(key),
                        getLastSuffix(key) * AcceptedPledgeEncoding.CHUNK_CAPACITY,
                        table.parseValue(AcceptedPledgeChunk.parser(), value));
            case null, default -> List.of(hashEntry(key, value, value.length));
        };
    }

    private List<ByteString> hashParticipation(ParticipationRow row) {
        int firstIndex = row.getOfferedCount() - PledgeEncoding.countPledges(row.getLastPage());
        List<ByteString> hashes = hashPage(row.getRoundId(), firstIndex, row.getLastPage());
        byte[] value = row.toBuilder().clearLastPage().build().toByteArray();
        hashes.add(hashEntry(Table.LIVE_PARTICIPATION.getKey(row.getRoundId()), value, value.length));
        return hashes;
    }

    private List<ByteString> hashRound(RoundRow row) {
        int firstIndex = row.getPledgeCount() - row.getPartialChunk().getOfferSizesCount();
        List<ByteString> hashes = hashChunk(row.getRoundId(), firstIndex, row.getPartialChunk());
        byte[] value = row.toBuilder().clearPartialChunk().build().toByteArray();
        hashes.add(hashEntry(Table.LIVE_ROUND.getKey(row.getRoundId()), value, value.length));
        return hashes;
    }

    private List<ByteString> hashPage(String roundId, long firstIndex, PledgePageRow page) {
        return hashPledges(
                Table.PLEDGE_PAGE,
                roundId,
                firstIndex,
                PledgeEncoding.countPledges(page),
                PledgeEncoding.createEncoders(page));
    }

    private List<ByteString> hashChunk(String roundId, long firstIndex, AcceptedPledgeChunk chunk) {
        return hashPledges(
                Table.ACCEPTED_PLEDGE_CHUNK,
                roundId,
                firstIndex,
                chunk.getOfferSizesCount(),
                AcceptedPledgeEncoding.createEncoders(chunk));
    }

    private List<ByteString> hashPledges(
            Table table, String roundId, long firstIndex, int pledgeCount, IntFunction<WireBody> encoders) {
        if (firstIndex % PLEDGES_PER_ENTRY != 0) {
            throw new InvariantViolation("a row of table=" + table + " id=" + roundId + " starts at index=" + firstIndex
                    + ", expected a multiple of " + PLEDGES_PER_ENTRY);
        }
        List<ByteString> hashes = new ArrayList<>();
        for (int start = 0; start < pledgeCount; start += PLEDGES_PER_ENTRY) {
            output.clear();
            for (int slot = start; slot < Math.min(pledgeCount, start + PLEDGES_PER_ENTRY); slot++) {
                int mark = output.beginMessage(PLEDGE_FIELD_NUMBER);
                encoders.apply(slot).writeFields(output);
                output.endMessage(mark);
            }
            hashes.add(hashEntry(table.getKey(roundId, firstIndex + start), output.getBuffer(), output.getSize()));
        }
        return hashes;
    }

    private ByteString hashEntry(byte[] key, byte[] value, int valueLength) {
        return hasher.begin(HashDomain.STATE_ENTRY)
                .putInt(key.length)
                .put(key, 0, key.length)
                .put(value, 0, valueLength)
                .finish();
    }

    private static long getLastSuffix(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }
}
