package dev.troth.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.troth.checker.DecodedBlock.Batch;
import dev.troth.checker.storage.RecordReader;
import dev.troth.checker.storage.RecordWriter;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the time of the last block of any log that mentions each round or one of its pledges. The checker drops a round's
 * models only after that block, so it assumes nothing about when the protocol has finished with a round.
 *
 * <p>Rounds are keyed by name, because a message does not state its home, and pledges by a hash. A collision only keeps
 * a round for longer. Most events of a pledge do not name its round, so they are joined with it through files.
 */
final class RoundIndex implements AutoCloseable {
    private static final int PARTITION_COUNT = 64;

    /** More samples balance the epochs better among many organizations. */
    private static final int SAMPLES_PER_EPOCH = 256;

    /** The bytes of one log from its previous sample through the block at {@code timeMillis}. */
    private record Sample(long timeMillis, long sizeBytes) {}

    /** {@code roundName} is empty unless the mention binds the pledge's name to that round. */
    private record PledgeMention(long pledgeHash, long timeMillis, String roundName) {
        void encode(CodedOutputStream output) throws IOException {
            output.writeFixed64NoTag(pledgeHash);
            output.writeInt64NoTag(timeMillis);
            output.writeStringNoTag(roundName);
        }

        static PledgeMention decode(CodedInputStream input) throws IOException {
            return new PledgeMention(input.readFixed64(), input.readInt64(), input.readString());
        }
    }

    private final Path directory;
    private final long epochBytes;
    private final List<RecordWriter<PledgeMention>> partitions;
    private final Map<String, Long> lastMillisByRoundName = new ConcurrentHashMap<>();
    private final Set<String> roundIds = ConcurrentHashMap.newKeySet();
    private final List<Sample> samples = new ArrayList<>();

    RoundIndex(Path directory, long epochBytes) {
        this.directory = directory;
        this.epochBytes = epochBytes;
        partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new RecordWriter<>(getPartitionFile(index), PledgeMention::encode))
                .toList();
    }

    /** Returns the consumer of the blocks that {@code log} has just added, and of their sizes. */
    ObjIntConsumer<DecodedBlock> createIndexer(LogSummary log) {
        return new Indexer(log);
    }

    /** Call it after the last block. */
    Epochs planEpochs() {
        close();
        IntStream.range(0, PARTITION_COUNT).parallel().forEach(this::joinPartition);
        samples.sort(Comparator.comparingLong(Sample::timeMillis));
        LongStream.Builder endTimesMillis = LongStream.builder();
        long sizeBytes = 0;
        for (Sample sample : samples) {
            sizeBytes += sample.sizeBytes();
            if (sizeBytes >= epochBytes) {
                endTimesMillis.add(sample.timeMillis());
                sizeBytes = 0;
            }
        }
        return new Epochs(
                endTimesMillis.build().distinct().toArray(),
                roundIds,
                id -> lastMillisByRoundName.getOrDefault(getName(id), Long.MIN_VALUE));
    }

    @Override
    public void close() {
        partitions.forEach(RecordWriter::close);
    }

    /** Each round that binds a name stays until that name's last mention, which includes a second binding. */
    private void joinPartition(int index) {
        Map<Long, Long> lastMillisByPledge = new HashMap<>();
        readPartition(index)
                .forEachRemaining(
                        mention -> lastMillisByPledge.merge(mention.pledgeHash(), mention.timeMillis(), Math::max));
        readPartition(index).forEachRemaining(mention -> {
            if (!mention.roundName().isEmpty()) {
                mentionRound(
                        mention.roundName(), lastMillisByPledge.getOrDefault(mention.pledgeHash(), Long.MAX_VALUE));
            }
        });
    }

    private RecordReader<PledgeMention> readPartition(int index) {
        return new RecordReader<>(getPartitionFile(index), PledgeMention::decode);
    }

    private Path getPartitionFile(int index) {
        return directory.resolve("pledges-" + index);
    }

    private void mentionRound(String name, long timeMillis) {
        Long lastMillis = lastMillisByRoundName.get(name);
        if (lastMillis == null || lastMillis < timeMillis) {
            lastMillisByRoundName.merge(name, timeMillis, Math::max);
        }
    }

    private synchronized void addSample(Sample sample) {
        samples.add(sample);
    }

    /** Unlike {@code Identifiers.getName}, it accepts an invalid id. */
    private static String getName(String id) {
        return id.substring(id.indexOf(':') + 1);
    }

    private final class Indexer implements ObjIntConsumer<DecodedBlock> {
        private final LogSummary log;

        /** The pledges that the current block has mentioned. */
        private Set<String> mentionedNames = Set.of();

        private long unsampledBytes;

        Indexer(LogSummary log) {
            this.log = log;
        }

        @Override
        public void accept(DecodedBlock block, int sizeBytes) {
            mentionedNames = new HashSet<>();
            block.events().forEach(this::addEvent);
            block.incoming().forEach(this::addBatch);
            block.outgoing().forEach(this::addBatch);
            // A renewed acknowledgement logs no event.
            block.inputs()
                    .getCommandBatchesList()
                    .forEach(batch -> batch.getCommandsList()
                            .forEach(command -> mentionPledge(
                                    getName(command.getRespondToEffect().getEffectId()), "")));
            unsampledBytes += sizeBytes;
            if (unsampledBytes >= epochBytes / SAMPLES_PER_EPOCH) {
                addSample(new Sample(log.getEndMillis(), unsampledBytes));
                unsampledBytes = 0;
            }
        }

        private void addBatch(Batch batch) {
            batch.messages().forEach(message -> mentionRound(message.body().getRoundName(), log.getEndMillis()));
        }

        private void addEvent(Event event) {
            if (event.hasRound() || event.hasParticipation()) {
                addRound(event.getActorId());
            } else if (event.hasEscrow()) {
                EscrowEvent escrow = event.getEscrow();
                addRound(escrow.getRoundId());
                mentionPledge(escrow.getPledgeName(), getName(escrow.getRoundId()));
                mentionPledge(getName(escrow.getRecorded().getTerms().getReplaces()), "");
            }
        }

        private void addRound(String roundId) {
            if (!roundIds.contains(roundId)) {
                roundIds.add(roundId);
            }
            mentionRound(getName(roundId), log.getEndMillis());
        }

        private void mentionPledge(String name, String roundName) {
            if (!name.isEmpty() && (mentionedNames.add(name) || !roundName.isEmpty())) {
                long hash = Hashing.farmHashFingerprint64()
                                .hashBytes(name.getBytes(UTF_8))
                                .asLong()
                        + log.organizationId.hashCode();
                partitions
                        .get(Math.floorMod(hash, PARTITION_COUNT))
                        .write(new PledgeMention(hash, log.getEndMillis(), roundName));
            }
        }
    }
}
