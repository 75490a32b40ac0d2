package dev.troth.core.digest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PledgePageRow;
import dev.troth.proto.RoundRow;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows are read in place. These tests build the entries that docs/formats.md defines from the rows' objects. */
final class StateEntriesTest {
    private static final String ROUND_ID = "home:r";

    private final StateEntries entries = new StateEntries();

    @Test
    void roundHasAnEntryForItsLastPledgesAndOneForItsOtherFields() {
        RoundRow round = RoundRow.newBuilder()
                .setRoundId(ROUND_ID)
                .setPledgeCount(34)
                .setRulesVersion(2)
                .build();
        AcceptedPledgeState state =
                AcceptedPledgeState.newBuilder().setWithdrawn(true).build();
        AcceptedPledgeChunk chunk = AcceptedPledgeChunk.newBuilder()
                .setOffers(ByteString.copyFromUtf8("firstsecond"))
                .addAllOfferSizes(List.of(5, 6))
                .addAllOwnerIndexes(List.of(0, 3))
                .addAllStates(List.of(AcceptedPledgeState.getDefaultInstance(), state))
                .build();
        ByteString pledges = encodePledge(output -> {
                    output.writeString(1, "first");
                    output.writeBytes(2, ByteString.EMPTY);
                })
                .concat(encodePledge(output -> {
                    output.writeString(1, "second");
                    output.writeMessage(2, state);
                    output.writeLong(3, 3);
                }));

        assertThat(hashEntries(
                        Table.ARCHIVED_ROUND,
                        round.toBuilder().setPartialChunk(chunk).build().toByteArray()))
                .containsExactly(
                        hashEntry(Table.ACCEPTED_PLEDGE_CHUNK.getKey(ROUND_ID, 32), pledges),
                        hashEntry(Table.LIVE_ROUND.getKey(ROUND_ID), round.toByteString()));
    }

    @Test
    void participationHasAnEntryForItsLastPledgesAndOneForItsOtherFields() {
        ParticipationRow round = ParticipationRow.newBuilder()
                .setRoundId(ROUND_ID)
                .setOfferedCount(65)
                .setOutcomeHeight(9)
                .build();
        PledgeDetails details = PledgeDetails.newBuilder().setReplacedIndex(4).build();
        // The name has 4 bytes at offset 2, and the options have 3.
        long location = 4 | 2 << 7 | 3L << 38;
        PledgePageRow page = PledgePageRow.newBuilder()
                .addAllWords(List.of(700L, 0L, 0L, location, -1L, 0L, 0L, 0L))
                .setRecords(ByteString.copyFromUtf8("..nameopt"))
                .addDetails(details)
                .build();
        ByteString pledges = encodePledge(output -> {
            output.writeString(1, "name");
            output.writeString(2, "opt");
            output.writeMessage(3, details);
            output.writeLong(4, 700);
            output.writeLong(13, -1);
        });

        assertThat(hashEntries(
                        Table.RETIRED_PARTICIPATION,
                        round.toBuilder().setLastPage(page).build().toByteArray()))
                .containsExactly(
                        hashEntry(Table.PLEDGE_PAGE.getKey(ROUND_ID, 64), pledges),
                        hashEntry(Table.LIVE_PARTICIPATION.getKey(ROUND_ID), round.toByteString()));
        assertThat(hashEntries(
                        Table.LIVE_PARTICIPATION,
                        round.toBuilder().setOfferedCount(64).build().toByteArray()))
                .as("entries of a row without a last page, after one that had a page")
                .hasSize(1);
    }

    private List<ByteString> hashEntries(Table table, byte[] value) {
        var hashes = new EntryHashes(0);
        entries.hashEntries(table.getKey(ROUND_ID), value, hashes);
        return IntStream.range(0, hashes.size())
                .mapToObj(index -> ByteString.copyFrom(hashes.getArray(), EntryHashes.getOffset(index), Hashes.SIZE))
                .toList();
    }

    private static ByteString encodePledge(Consumer<WireWriter> fields) {
        var output = new WireWriter();
        int mark = output.beginMessage(1);
        fields.accept(output);
        output.endMessage(mark);
        return output.toByteString();
    }

    private static ByteString hashEntry(byte[] key, ByteString value) {
        return new Hasher()
                .begin(HashDomain.STATE_ENTRY)
                .putWithLength(ByteString.copyFrom(key))
                .put(value)
                .finish();
    }
}
