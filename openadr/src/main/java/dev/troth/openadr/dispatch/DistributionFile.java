package dev.troth.openadr.dispatch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import dev.troth.proto.VenDistribution;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The events that one VEN was last sent, which tell a restarted server which ids to cancel. {@link PastEvents} derives
 * from the log what a lost or old file lacks, so an I/O error does not stop dispatch.
 */
final class DistributionFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(DistributionFile.class);
    private static final Contents EMPTY = new Contents(
            List.of(),
            Position.START,
            SignalFormat.UNKNOWN,
            List.of(),
            Map.of(),
            Set.of(),
            Set.of(),
            Instant.EPOCH,
            List.of(),
            Set.of(),
            Set.of(),
            Set.of(),
            Map.of());

    /** {@code position} is the {@link EffectSnapshot#getPosition} that {@code events} reflect. */
    record Contents(
            List<Event> events,
            Position position,
            SignalFormat format,
            List<Event> pendingOptOuts,
            Map<Opt, Instant> unmatchedOptOuts,
            Set<String> unsentEffectIds,
            Set<String> restoredIds,
            Instant eventsReadAt,
            List<Event> unconfirmedOptOuts,
            Set<String> derivedIds,
            Set<String> unansweredIds,
            Set<String> movedEffectIds,
            Map<String, WarningReason> warnings) {
        Contents withFormat(SignalFormat otherFormat) {
            return new Contents(
                    events,
                    position,
                    otherFormat,
                    pendingOptOuts,
                    unmatchedOptOuts,
                    unsentEffectIds,
                    restoredIds,
                    eventsReadAt,
                    unconfirmedOptOuts,
                    derivedIds,
                    unansweredIds,
                    movedEffectIds,
                    warnings);
        }
    }

    private final Path directory;
    private final String fileName;
    private Contents storedContents = EMPTY;

    DistributionFile(Path directory, String resourceId) {
        this(directory, Path.of(Identifiers.getName(resourceId) + ".json"));
    }

    private DistributionFile(Path directory, Path fileName) {
        this.directory = directory;
        this.fileName = fileName.toString();
    }

    boolean exists() {
        return Files.exists(directory.resolve(fileName));
    }

    Contents readContents() {
        storedContents = readFile(directory.resolve(fileName));
        return storedContents;
    }

    /** Returns the files of the other resources that list one of {@code certificateHashes}. */
    List<DistributionFile> listFilesOfOtherResources(Set<String> certificateHashes) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".json") && !file.endsWith(fileName))
                    .filter(file ->
                            !Collections.disjoint(readFile(file).format().certificateHashes(), certificateHashes))
                    .map(file -> new DistributionFile(directory, file.getFileName()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list state_directory=" + directory, e);
        }
    }

    private static Contents readFile(Path file) {
        try {
            if (Files.exists(file)) {
                var stored = Json.readFile(file, VenDistribution.newBuilder());
                return new Contents(
                        decodeEvents(stored.getEventsList()),
                        new Position(
                                stored.getPosition(),
                                Set.copyOf(stored.getUnorderedDeclinedIdsList()),
                                Instant.ofEpochMilli(stored.getExpiryThresholdMillis()),
                                stored.getRecoveryCount()),
                        new SignalFormat(
                                stored.getProduct(),
                                stored.getSignalSettings(),
                                Set.copyOf(stored.getCertificateHashesList())),
                        decodeEvents(stored.getPendingOptOutsList()),
                        decodeOptOuts(stored.getUnmatchedOptOutsList()),
                        Set.copyOf(stored.getUnsentEffectIdsList()),
                        Set.copyOf(stored.getRestoredEventIdsList()),
                        Instant.ofEpochMilli(stored.getEventsReadAtMillis()),
                        decodeEvents(stored.getUnconfirmedOptOutsList()),
                        Set.copyOf(stored.getDerivedEventIdsList()),
                        Set.copyOf(stored.getUnansweredEventIdsList()),
                        Set.copyOf(stored.getMovedEffectIdsList()),
                        decodeWarnings(stored.getWarningsList()));
            }
        } catch (ApiException e) {
            LOGGER.error("Cannot read the last distribution, so it is derived from the log: {}", e.getMessage());
        }
        return EMPTY;
    }

    /**
     * Writes only if {@code contents} differ from the stored ones, so the next call repeats a failed write.
     *
     * @return whether the file holds {@code contents}
     */
    boolean writeContents(Contents contents) {
        if (contents.equals(storedContents)) {
            return true;
        }
        VenDistribution.Builder distribution = VenDistribution.newBuilder()
                .setPosition(contents.position().changeKey())
                .addAllUnorderedDeclinedIds(contents.position().unorderedDeclinedIds())
                .setExpiryThresholdMillis(
                        Math.max(0, contents.position().expiryThreshold().toEpochMilli()))
                .setRecoveryCount(contents.position().recoveryCount())
                .addAllUnsentEffectIds(contents.unsentEffectIds())
                .addAllRestoredEventIds(contents.restoredIds())
                .setEventsReadAtMillis(contents.eventsReadAt().toEpochMilli())
                .addAllDerivedEventIds(contents.derivedIds())
                .addAllUnansweredEventIds(contents.unansweredIds())
                .addAllMovedEffectIds(contents.movedEffectIds())
                .setProduct(contents.format().product())
                .setSignalSettings(contents.format().settings())
                .addAllCertificateHashes(contents.format().certificateHashes());
        contents.events().forEach(event -> distribution.addEvents(encodeEvent(event)));
        contents.pendingOptOuts().forEach(event -> distribution.addPendingOptOuts(encodeEvent(event)));
        contents.unconfirmedOptOuts().forEach(event -> distribution.addUnconfirmedOptOuts(encodeEvent(event)));
        contents.unmatchedOptOuts()
                .forEach((optOut, arrivalTime) -> distribution.addUnmatchedOptOuts(VenDistribution.OptOut.newBuilder()
                        .setEventId(optOut.eventId())
                        .setModificationNumber(optOut.modificationNumber())
                        .setArrivedAtMillis(arrivalTime.isAfter(Instant.EPOCH) ? arrivalTime.toEpochMilli() : 0)));
        contents.warnings()
                .forEach((effectId, reason) -> distribution.addWarnings(VenDistribution.Warning.newBuilder()
                        .setEffectId(effectId)
                        .setReason(reason)));
        String temporaryName = fileName + ".tmp";
        try {
            Disk disk = new LocalDisk(directory);
            Files.write(
                    directory.resolve(temporaryName), Json.printUtf8(distribution), CREATE, TRUNCATE_EXISTING, SYNC);
            disk.rename(temporaryName, fileName);
            disk.syncDirectory();
            storedContents = contents;
            return true;
        } catch (IOException | UncheckedIOException e) {
            LOGGER.error("Cannot store the distribution: file={} {}", directory.resolve(fileName), e.toString());
            return false;
        }
    }

    private static VenDistribution.Event.Builder encodeEvent(Event event) {
        VenDistribution.Event.Builder encoded = VenDistribution.Event.newBuilder()
                .setId(event.id())
                .setModificationNumber(event.modificationNumber())
                .setCancelled(event.cancelled());
        for (CertifiedEffect effect : event.effects()) {
            encoded.addEffects(VenDistribution.Effect.newBuilder()
                    .setId(effect.id())
                    .setRoundId(effect.roundId())
                    .setKw(effect.kw())
                    .setStartMillis(effect.start().toEpochMilli())
                    .setEndMillis(effect.end().toEpochMilli())
                    .setDecidedAtMillis(effect.decidedAt().toEpochMilli())
                    .setOutcomeHeaderHash(effect.outcomeHeaderHash())
                    .setStandDownAtMillis(
                            effect.endsEarly() ? effect.deliveryEnd().toEpochMilli() : 0));
        }
        return encoded;
    }

    private static Map<Opt, Instant> decodeOptOuts(List<VenDistribution.OptOut> optOuts) {
        Map<Opt, Instant> arrivalTimes = new LinkedHashMap<>();
        optOuts.forEach(optOut -> arrivalTimes.put(
                new Opt(optOut.getEventId(), optOut.getModificationNumber(), false),
                Instant.ofEpochMilli(optOut.getArrivedAtMillis())));
        return arrivalTimes;
    }

    private static Map<String, WarningReason> decodeWarnings(List<VenDistribution.Warning> warnings) {
        Map<String, WarningReason> reasonsByEffectId = new LinkedHashMap<>();
        warnings.forEach(warning -> reasonsByEffectId.put(warning.getEffectId(), warning.getReason()));
        return reasonsByEffectId;
    }

    private static List<Event> decodeEvents(List<VenDistribution.Event> events) {
        return events.stream()
                .filter(event -> event.getEffectsCount() > 0)
                .map(DistributionFile::decodeEvent)
                .toList();
    }

    private static Event decodeEvent(VenDistribution.Event event) {
        List<CertifiedEffect> effects = event.getEffectsList().stream()
                .map(effect -> new CertifiedEffect(
                                effect.getId(),
                                effect.getRoundId(),
                                effect.getKw(),
                                Instant.ofEpochMilli(effect.getStartMillis()),
                                Instant.ofEpochMilli(effect.getEndMillis()),
                                Instant.ofEpochMilli(effect.getDecidedAtMillis()),
                                effect.getOutcomeHeaderHash())
                        .withStandDown(effect.getStandDownAtMillis()))
                .toList();
        return new Event(event.getId(), event.getModificationNumber(), event.getCancelled(), effects);
    }
}
