package dev.troth.core.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundRow;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AcceptedPledgesTest {
    private static final Audience AUDIENCE = new Audience.Cache().getAudience(List.of("east", "west"));
    private static final RoundRow EMPTY_ROUND = RoundRow.newBuilder()
            .setRoundId("east:peak")
            .setTerms(RoundTerms.newBuilder().setProduct("shed"))
            .build();

    private final MemoryStateStore store = new MemoryStateStore();
    private final AcceptedPledges pledges = new AcceptedPledges(EMPTY_ROUND, AUDIENCE, store);

    @Test
    void writesAFullChunkOnceUnlessOneOfItsPledgesChanges() {
        addOffers(70);
        assertThat(storeFullChunks()).hasSize(2);

        addOffers(10);
        pledges.updateState(75, state -> state.setWithdrawn(true));
        assertThat(storeFullChunks()).isEmpty();

        pledges.updateState(40, state -> state.setWithdrawn(true));
        assertThat(storeFullChunks()).hasSize(1);
    }

    @Test
    void restoresFullAndPartialChunksAndKeepsAppending() {
        addOffers(70);
        pledges.updateState(3, state -> state.setWithdrawn(true));
        pledges.updateState(69, state -> state.setWithdrawn(true));
        storeFullChunks();
        RoundRow row = EMPTY_ROUND.toBuilder()
                .setPledgeCount(70)
                .setPartialChunk(
                        Objects.requireNonNull(pledges.capturePartialChunk()).toRow())
                .build();

        AcceptedPledges restored = new AcceptedPledges(row, AUDIENCE, store);
        restored.addOffer(0, createOffer(70));

        for (int index = 0; index <= 70; index++) {
            assertThat(restored.parseOffer(index)).isEqualTo(createOffer(index));
            assertThat(restored.findIndex(AUDIENCE.getOrganizationId(index % 2), "p" + index))
                    .isEqualTo(index);
            assertThat(restored.getCountedKw(index)).isEqualTo(index + 1);
        }
        assertThat(IntStream.rangeClosed(0, 70).filter(restored::isWithdrawn)).containsExactly(3, 69);
        assertThat(restored.findIndex("west", "p0")).isEqualTo(AcceptedPledges.ABSENT);
    }

    @Test
    void keepsASnapshotUnchanged() {
        addOffers(40);
        pledges.updateState(0, state -> state.setWithdrawn(true));
        AcceptedPledges snapshot = pledges.createSnapshot();

        addOffers(40);
        pledges.updateState(1, state -> state.setWithdrawn(true));
        pledges.updateState(39, state -> state.setWithdrawn(true));

        assertThat(IntStream.range(0, snapshot.size()).filter(snapshot::isWithdrawn))
                .containsExactly(0);
        assertThat(snapshot.parseOffer(snapshot.size() - 1)).isEqualTo(createOffer(39));
    }

    private void addOffers(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            pledges.addOffer(pledges.size() % 2, createOffer(pledges.size()));
        }
    }

    private List<EncodedRow> storeFullChunks() {
        List<RowSource> sources = new ArrayList<>();
        pledges.captureFullChunks(sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        store.write(rows);
        return rows;
    }

    /** The sizes differ, and a chunk of these outgrows its first array. */
    private static Offer createOffer(int index) {
        return Offer.newBuilder()
                .setName("p" + index)
                .setTerms(PledgeTerms.newBuilder()
                        .setResource("plant".repeat(1 + index % 12))
                        .setKw(index + 1))
                .setProduct("shed")
                .build();
    }
}
