package dev.troth.core.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundRow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PledgeStatePagesTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStateStore store = new MemoryStateStore();
    private final Audience audience = new Audience.Cache().getAudience(List.of("home"));
    private final List<AcceptedPledgeState> expectedStates = new ArrayList<>();
    private RoundRow roundRow = RoundRow.newBuilder()
            .setRoundId("home:r")
            .setRulesVersion(Rules.VERSION_6.encode())
            .build();

    @Test
    void writesTheSameRowsAndReadsTheSameStatesAfterEachRestart() {
        var running = new AcceptedPledges(roundRow, audience, store);
        for (int checkpoint = 0; checkpoint < 40; checkpoint++) {
            var restarted = new AcceptedPledges(roundRow, audience, store);
            AcceptedPledges snapshot = running.createSnapshot();
            List<AcceptedPledgeState> previousStates = List.copyOf(expectedStates);
            addPledges(random.nextInt(60), List.of(running, restarted));
            for (int count = random.nextInt(20); count > 0; count--) {
                int index = random.nextInt(expectedStates.size());
                expectedStates.set(index, drawState());
                running.setState(index, expectedStates.get(index));
                restarted.setState(index, expectedStates.get(index));
            }

            List<EncodedRow> restartedRows = captureRows(restarted);
            RoundRow restartedRoundRow = roundRow;
            List<EncodedRow> rows = captureRows(running);
            store.write(rows);

            assertThat(restartedRows).usingRecursiveComparison().isEqualTo(rows);
            assertThat(restartedRoundRow).isEqualTo(roundRow);
            checkStates(snapshot, previousStates);
            checkStates(new AcceptedPledges(roundRow, audience, store), expectedStates);
        }
    }

    @Test
    void changingEveryStateWritesNoOffer() {
        var pledges = new AcceptedPledges(roundRow, audience, store);
        addPledges(1_024, List.of(pledges));
        store.write(captureRows(pledges));

        for (int index = 0; index < pledges.size(); index++) {
            pledges.updateState(index, state -> state.setEffectResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED));
        }

        assertThat(captureRows(pledges)).hasSize(3).allSatisfy(row -> {
            assertThat(Table.findByKey(row.key())).isEqualTo(Table.PLEDGE_STATE_PAGE);
            assertThat(row.value()).hasSizeLessThan(PledgeStatePage.CAPACITY + 8);
        });
    }

    private void addPledges(int count, List<AcceptedPledges> rounds) {
        for (int added = 0; added < count; added++) {
            Offer offer = Offer.newBuilder()
                    .setName("p" + expectedStates.size())
                    .setTerms(PledgeTerms.newBuilder().setResource("home:plant").setKw(1))
                    .build();
            rounds.forEach(pledges -> pledges.addOffer(0, offer));
            expectedStates.add(AcceptedPledgeState.getDefaultInstance());
        }
    }

    private AcceptedPledgeState drawState() {
        var state = AcceptedPledgeState.newBuilder()
                .setDispositionValue(random.nextInt(3) == 0 ? 0 : random.nextInt(40))
                .setEffectResponseValue(random.nextInt(2) == 0 ? 0 : random.nextInt(10));
        return (random.nextInt(4) == 0 ? state.setDeliveredKwh(random.nextInt(2)) : state).build();
    }

    /** Also updates {@link #roundRow}. */
    private List<EncodedRow> captureRows(AcceptedPledges pledges) {
        RoundRow.Builder row =
                roundRow.toBuilder().setPledgeCount(pledges.size()).clearPartialChunk();
        PledgeChunk partial = pledges.capturePartialChunk();
        roundRow = pledges.captureFirstStates()
                .apply(partial == null ? row : partial.addToRow(row))
                .build();
        List<RowSource> sources = new ArrayList<>();
        pledges.captureFullChunks(sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        return rows;
    }

    private static void checkStates(AcceptedPledges pledges, List<AcceptedPledgeState> expected) {
        assertThat(pledges.size()).isEqualTo(expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(pledges.getState(index)).isEqualTo(expected.get(index));
            PledgeChunk listed =
                    pledges.captureChunk(index / PledgeChunk.CAPACITY).decoder().get();
            assertThat(listed.getState(index % PledgeChunk.CAPACITY)).isEqualTo(expected.get(index));
        }
    }
}
