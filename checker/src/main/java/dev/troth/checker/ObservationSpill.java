package dev.troth.checker;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.storage.ObservationCodec;
import dev.troth.checker.storage.RecordReader;
import dev.troth.checker.storage.RecordWriter;
import dev.troth.proto.ListEffectsResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Partitions a history into one file for each epoch, by the round that each observation concerns. */
final class ObservationSpill {
    /** An estimate for the size of a parallel task. */
    private static final int OBSERVATION_BYTES = 256;

    private final Path directory;
    private final Epochs epochs;

    ObservationSpill(Path directory, Epochs epochs) {
        this.directory = directory;
        this.epochs = epochs;
    }

    void write(History history) {
        List<RecordWriter<Observation>> writers = IntStream.range(0, epochs.getCount())
                .mapToObj(epoch -> new RecordWriter<>(getFile(epoch), ObservationCodec::encode))
                .toList();
        Function<String, RecordWriter<Observation>> getWriter = roundId -> writers.get(epochs.getEpoch(roundId));
        try {
            history.visitInParallel(observation -> {
                switch (observation) {
                    case Observation.RoundOpened opened ->
                        getWriter.apply(opened.roundId()).write(opened);
                    case Observation.PledgeReply reply ->
                        getWriter.apply(reply.request().getRoundId()).write(reply);
                    case Observation.PledgeRead read ->
                        getWriter.apply(read.pledge().getRoundId()).write(read);
                    case Observation.RoundRead read ->
                        getWriter.apply(read.round().getId()).write(read);
                    case Observation.OutcomeReport report ->
                        getWriter.apply(report.outcome().getRoundId()).write(report);
                    case Observation.EffectFeedRead feed -> writeFeed(feed, writers);
                }
            });
        } finally {
            writers.forEach(RecordWriter::close);
        }
    }

    /** Passes each observation of {@code epoch} to {@code visitor}, from several threads. */
    void visitInParallel(int epoch, Consumer<Observation> visitor) {
        new ParallelMapper<>(
                        new RecordReader<>(getFile(epoch), ObservationCodec::decode),
                        ObservationSpill::estimateBytes,
                        observation -> {
                            visitor.accept(observation);
                            return true;
                        })
                .forEachRemaining(_ -> {});
    }

    /** Every epoch gets its part of the feed, because an empty part of a complete feed can lack an effect. */
    private void writeFeed(Observation.EffectFeedRead feed, List<RecordWriter<Observation>> writers) {
        Map<Integer, List<ListEffectsResponse>> pagesByEpoch = new HashMap<>();
        for (ListEffectsResponse page : feed.pages()) {
            Map<Integer, ListEffectsResponse.Builder> partsByEpoch = new HashMap<>();
            Function<String, ListEffectsResponse.Builder> getPart = roundId ->
                    partsByEpoch.computeIfAbsent(epochs.getEpoch(roundId), _ -> ListEffectsResponse.newBuilder());
            page.getEffectsList()
                    .forEach(effect -> getPart.apply(effect.getRoundId()).addEffects(effect));
            page.getNoticesList()
                    .forEach(notice -> getPart.apply(notice.getRoundId()).addNotices(notice));
            page.getWarningsList()
                    .forEach(warning -> getPart.apply(warning.getRoundId()).addWarnings(warning));
            partsByEpoch.forEach((epoch, part) ->
                    pagesByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(part.build()));
        }
        for (int epoch = 0; epoch < writers.size(); epoch++) {
            writers.get(epoch)
                    .write(new Observation.EffectFeedRead(
                            feed.organizationId(),
                            pagesByEpoch.getOrDefault(epoch, List.of()),
                            feed.completeHeight(),
                            feed.includesWarnings()));
        }
    }

    private static int estimateBytes(Observation observation) {
        return observation instanceof Observation.EffectFeedRead ? Integer.MAX_VALUE : OBSERVATION_BYTES;
    }

    private Path getFile(int epoch) {
        return directory.resolve("observations-" + epoch);
    }
}
