package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.digest.RowSum;
import dev.troth.core.digest.StateParts;
import dev.troth.core.digest.StateSum;
import dev.troth.core.rules.UnsupportedRulesException;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.Packs;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.Block;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Organization;
import dev.troth.proto.RoundRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The digest in a version 2 header is a function of the store's contents. One organization pledges to its own rounds. */
final class StateDigestTest {
    private static final int BLOCK_COUNT = 120;
    private static final int ACTIVATION_HEIGHT = 50;
    private static final int BLOCKS_PER_ROUND = 15;
    private static final long BLOCK_MILLIS = 100;
    private static final byte[] SUM_KEY = {0x43};

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStateStore store = new MemoryStateStore();
    private BlockExecutor executor = BlockExecutor.load(store);
    private int version4Height = 85;
    private long storedHeight;
    private int pledgeCount;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void headerHasTheDigestOfThePreviousCheckpointHoweverFarTheStoreLags(int lagCount) {
        var currentStore = new MemoryStateStore();
        Deque<Checkpoint> unstored = new ArrayDeque<>();
        for (int height = 1; height <= BLOCK_COUNT; height++) {
            SealedBlock block = executeBlock(height);
            if (block.getCheckpoint() == null) {
                continue;
            }
            assertThat(block.getHeader()
                            .getStateDigest()
                            .equals(StateSum.computeSum(currentStore).getDigest()))
                    .as("the header at height=%d has the recomputed digest", height)
                    .isEqualTo(height >= ACTIVATION_HEIGHT);
            currentStore.write(block.getCheckpoint().getRows());
            unstored.add(block.getCheckpoint());
            if (unstored.size() > lagCount) {
                storeCheckpoint(unstored.remove());
            }
        }
    }

    /** Release 0.1.0 writes no sum, and leaves the one of a later release behind after a rollback. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, BLOCK_COUNT})
    void restartContinuesFromAStoreWhoseSumEndsAt(int lastSumHeight) {
        for (int height = 1; height <= BLOCK_COUNT; height++) {
            SealedBlock block = executeBlock(height);
            if (block.getCheckpoint() == null) {
                continue;
            }
            if (height >= ACTIVATION_HEIGHT) {
                assertThat(block.getHeader().getStateDigest()).isEqualTo(computeDigest());
            }
            boolean keepsSum = height <= lastSumHeight || height >= ACTIVATION_HEIGHT;
            store.write(block.getCheckpoint().getRows().stream()
                    .filter(row -> keepsSum || row.key()[0] != SUM_KEY[0])
                    .toList());
            storedHeight = height;
            executor = BlockExecutor.load(store);
        }
    }

    @Test
    void digestCoversEveryRowAndEveryEntryOfAPack() {
        version4Height = Integer.MAX_VALUE;
        executeAllBlocks();
        ByteString expected = computeDigest();
        List<EncodedRow> rows = store.scan(new byte[] {0}, new byte[] {0x42}, Integer.MAX_VALUE);
        assertThat(rows)
                .extracting(row -> Table.findByKey(row.key()))
                .contains(
                        Table.PLEDGE_PAGE,
                        Table.ACCEPTED_PLEDGE_CHUNK,
                        Table.LIVE_ROUND,
                        Table.RETIRED_PARTICIPATION,
                        Table.PLEDGE_NAME,
                        Table.DECIDED_ROUND);

        for (EncodedRow row : rows) {
            if (Table.findByKey(row.key()) != Table.PLEDGE_NAME || random.nextInt(100) == 0) {
                var damaged = new MemoryStateStore();
                rows.stream().filter(other -> !other.equals(row)).forEach(other -> copyRow(other, damaged));
                assertThat(StateSum.computeSum(damaged).getDigest())
                        .as("digest without a row of table=%s", Table.findByKey(row.key()))
                        .isNotEqualTo(expected);
            }
        }
    }

    @Test
    void digestDoesNotDependOnWhichRowHoldsAPledgeOrARound() {
        version4Height = Integer.MAX_VALUE;
        executeAllBlocks();
        ByteString expected = computeDigest();
        RoundRow round = Table.ARCHIVED_ROUND.getRow(store, RoundRow.parser(), "home:r1");
        int lastIndex = round.getPledgeCount() / 32 - 1;
        AcceptedPledgeChunk last =
                Table.ACCEPTED_PLEDGE_CHUNK.getRow(store, AcceptedPledgeChunk.parser(), "home:r1", lastIndex);
        AcceptedPledgeChunk joined = fillStates(last)
                .mergeFrom(fillStates(round.getPartialChunk()).build())
                .setOffers(last.getOffers().concat(round.getPartialChunk().getOffers()))
                .build();

        store.write(List.of(
                Table.ACCEPTED_PLEDGE_CHUNK.encodeDeletion("home:r1", lastIndex),
                Table.ARCHIVED_ROUND.encodeDeletion("home:r1"),
                Table.LIVE_ROUND.encodeRow(
                        round.toBuilder().setPartialChunk(joined).build(), "home:r1")));

        assertThat(computeDigest()).isEqualTo(expected);
    }

    @Test
    void eachRowAndPackOfVersion4ChangesOnlyTheSumOfItsPart() {
        executeAllBlocks();
        List<EncodedRow> rows = new ArrayList<>(store.scan(new byte[] {0}, new byte[] {0x42}, Integer.MAX_VALUE));
        rows.removeIf(row -> Packs.isPacked(row.key()));
        LongStream.range(0, store.getPackCount()).forEach(number -> rows.add(Packs.toRow(store.readPack(number))));
        RowSum live = RowSum.createLiveSum();
        RowSum history = RowSum.createHistorySum();
        rows.forEach(row -> (StateParts.isLive(row.key()) ? live : history).addRow(row));

        for (EncodedRow row : rows) {
            var damaged = new MemoryStateStore();
            damaged.write(rows.stream().filter(other -> !other.equals(row)).toList());
            StateSum sum = StateSum.computeSum(damaged);
            // The machine's row has the rules version.
            if (Table.findByKey(row.key()) != Table.MACHINE) {
                assertThat(sum.hasLiveSum(live)).isEqualTo(!StateParts.isLive(row.key()));
                assertThat(sum.hasHistorySum(history)).isEqualTo(StateParts.isLive(row.key()));
            }
        }
    }

    /** That release would take the store for one of version 1. */
    @Test
    void storeOfVersion2LacksTheRowThatRelease010Requires() {
        version4Height = Integer.MAX_VALUE;
        executeAllBlocks();

        assertThat(store.get(new byte[] {0x42})).isNull();
    }

    @Test
    void blockOfAnOlderOrAnUnknownVersionIsNotExecuted() {
        version4Height = Integer.MAX_VALUE;
        executeAllBlocks();
        executor = BlockExecutor.load(store);

        assertThatThrownBy(() -> prepareEmptyBlock(1))
                .isInstanceOf(InvariantViolation.class)
                .hasMessageContaining("rules_version=1, expected at least 2");
        assertThatThrownBy(() -> prepareEmptyBlock(99))
                .isInstanceOf(UnsupportedRulesException.class)
                .hasMessageContaining("the log has rules_version=99")
                .hasMessageEndingWith("install a newer release");
    }

    private static AcceptedPledgeChunk.Builder fillStates(AcceptedPledgeChunk chunk) {
        AcceptedPledgeChunk.Builder filled = chunk.toBuilder();
        while (filled.getStatesCount() < filled.getOfferSizesCount()) {
            filled.addStatesBuilder();
        }
        return filled;
    }

    private void prepareEmptyBlock(int rulesVersion) {
        executor.prepare(
                storedHeight + 1,
                Block.newBuilder().setRulesVersion(rulesVersion).build().toByteString(),
                storedHeight);
    }

    private void executeAllBlocks() {
        for (int height = 1; height <= BLOCK_COUNT; height++) {
            Checkpoint checkpoint = executeBlock(height).getCheckpoint();
            if (checkpoint != null) {
                storeCheckpoint(checkpoint);
            }
        }
    }

    private ByteString computeDigest() {
        return StateSum.computeSum(store).getDigest();
    }

    private void storeCheckpoint(Checkpoint checkpoint) {
        store.write(checkpoint.getRows());
        storedHeight = checkpoint.getHeight();
    }

    /** A scan of a memory store returns the entries of packs, and a write takes packs. */
    private static void copyRow(EncodedRow row, MemoryStateStore target) {
        byte[] value = row.value();
        if (Packs.isPacked(row.key())) {
            byte[] entry = row.value();
            value = new byte[Packs.computeEntrySize(row.key(), entry.length)];
            Packs.writeEntry(value, 0, row.key(), entry, entry.length);
        }
        target.write(List.of(new EncodedRow(row.key(), value)));
    }

    private SealedBlock executeBlock(int height) {
        long timeMillis = START + height * BLOCK_MILLIS;
        Block.Builder block = Block.newBuilder()
                .setTimeMillis(timeMillis)
                .setRulesVersion(height < ACTIVATION_HEIGHT ? 1 : height < version4Height ? 2 : 4)
                .setCheckpoint(height == BLOCK_COUNT || random.nextInt(3) == 0);
        CommandBatch.Builder batch = block.addCommandBatchesBuilder().setCaller(ADMIN);
        if (height == 1) {
            block.getGenesisBuilder()
                    .setOrganizationId("home")
                    .getFederationBuilder()
                    .addOrganizations(Organization.newBuilder().setId("home"));
            batch.addCommands(createPut("home:plant", createResourceTerms(1_000_000)));
        }
        String roundId = "home:r" + (height - 1) / BLOCKS_PER_ROUND;
        if ((height - 1) % BLOCKS_PER_ROUND == 0) {
            long deadlineMillis = timeMillis + BLOCKS_PER_ROUND * BLOCK_MILLIS;
            batch.addCommands(createOpen(roundId, createRoundTerms(1).setDeadlineMillis(deadlineMillis)));
        }
        for (int count = random.nextInt(20); count > 0; count--) {
            // Some exceed the capacity, and are refused.
            long kw = random.nextInt(20) == 0 ? 2_000_000 : 1;
            var terms = random.nextBoolean() ? createFirm("home:plant", kw) : createShared("home:plant", kw);
            batch.addCommands(createSubmit(roundId, "p" + pledgeCount++, terms));
            batch.addCommands(createWithdraw(roundId, "p" + Math.max(0, pledgeCount - random.nextInt(1_000))));
        }
        // This changes a retired round and one of its pages.
        batch.addCommands(createResponse("home:p" + random.nextInt(pledgeCount + 1), EFFECT_RESPONSE_DECLINED));
        return executor.seal(
                executor.execute(executor.prepare(height, block.build().toByteString(), storedHeight)));
    }
}
