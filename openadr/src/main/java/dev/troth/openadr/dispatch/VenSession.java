package dev.troth.openadr.dispatch;

import dev.troth.client.TrothClient;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one VEN has been sent. Not thread-safe. After a restart the VEN receives the same events again. A method throws
 * {@link ApiException} if it cannot read or write the organization's log.
 */
public final class VenSession {
    /** HTTP does not tell a server whether its response arrived, so an unchanged distribution is repeated. */
    static final Duration RESEND_INTERVAL = Duration.ofSeconds(15);

    private static final Logger LOGGER = LoggerFactory.getLogger(VenSession.class);

    private final EffectLog log;
    private final DistributionFile distributionFile;
    private final SignalFormat format;
    private final ModificationNumbers numbers = new ModificationNumbers();
    /** The events whose optOut has arrived and is not yet logged. */
    private final SequencedSet<Event> pendingOptOuts;
    /** By id. Excludes the cancellations that the VEN has answered. */
    private Map<String, Event> lastDistribution;

    private Instant lastDistributionTime = Instant.EPOCH;
    /** The position in the history that {@link #lastDistribution} reflects. */
    private String position;

    private SignalFormat sentFormat;
    private String lastReadPosition = "";
    private Set<String> lastReadIds = Set.of();
    /** The effects that the first read withheld. An earlier process cannot have sent one that was issued later. */
    private final Set<String> initiallyWithheldIds = new HashSet<>();

    private Instant now = Instant.EPOCH;
    private boolean hasDerivedPastEvents;
    private volatile int maxEventCount;

    public VenSession(TrothClient client, String resourceId, SignalFormat format, Path stateDirectory) {
        this(
                new ClientEffectLog(client, resourceId, format.product()),
                new DistributionFile(stateDirectory, resourceId),
                format);
    }

    VenSession(EffectLog log, DistributionFile distributionFile, SignalFormat format) {
        this.log = log;
        this.distributionFile = distributionFile;
        this.format = format;
        DistributionFile.Contents stored = distributionFile.readContents();
        this.lastDistribution = indexById(stored.events());
        this.position = stored.position();
        this.sentFormat = stored.format();
        this.pendingOptOuts = new LinkedHashSet<>(stored.pendingOptOuts());
        this.maxEventCount = lastDistribution.size();
        if (!sentFormat.equals(SignalFormat.UNKNOWN) && !sentFormat.product().equals(format.product())) {
            requireNoSentEvent();
        }
        if (!sentFormat.certificateHashes().containsAll(format.certificateHashes())) {
            distributionFile
                    .listFilesOfOtherResources(format.certificateHashes())
                    .forEach(this::importCancellations);
        }
    }

    /**
     * Cancels the events that the VEN got for the resource of {@code formerFile}. Its certificate hashes move to this
     * session's file, so that a later change of resource is detected even if it restores the former one.
     */
    private void importCancellations(DistributionFile formerFile) {
        DistributionFile.Contents former = formerFile.readContents();
        for (Event event : former.events()) {
            lastDistribution.putIfAbsent(
                    event.id(), new Event(event.id(), PastEvents.UNSENT_NUMBER, true, event.effects()));
        }
        Set<String> ownHashes = new HashSet<>(sentFormat.certificateHashes());
        ownHashes.addAll(format.certificateHashes());
        // Empty settings match no configuration, so the next distribution raises every number.
        sentFormat = new SignalFormat(format.product(), "", ownHashes);
        if (storeState()) {
            Set<String> formerHashes = new HashSet<>(former.format().certificateHashes());
            formerHashes.removeAll(format.certificateHashes());
            var formerFormat = new SignalFormat(former.format().product(), "", formerHashes);
            formerFile.writeContents(new DistributionFile.Contents(
                    former.events(), former.position(), formerFormat, former.pendingOptOuts()));
        }
    }

    /** Returns the organization's time at the last read. */
    public Instant getTime() {
        return now;
    }

    /** Returns the most events that the VEN may have to answer at once. Any thread may call it. */
    public int getMaxEventCount() {
        return maxEventCount;
    }

    /** Does what must not wait for the VEN's next request: the first read, and logging an optOut after a failure. */
    public void completePendingWork() {
        if (!hasDerivedPastEvents || !pendingOptOuts.isEmpty()) {
            var _ = readCurrentEvents();
        }
    }

    /** Returns all current events. The VEN treats one that is omitted as cancelled. */
    public List<Event> distributeEvents() {
        return createDistribution(readCurrentEvents());
    }

    /** As {@link #distributeEvents}, or empty if the VEN has recently been sent the same distribution. */
    public Optional<List<Event>> pollEvents() {
        Map<String, Event> currentEvents = readCurrentEvents();
        boolean isRecent = Duration.between(lastDistributionTime, now).abs().compareTo(RESEND_INTERVAL) < 0;
        List<Event> sentEvents = listSentEvents();
        return isRecent
                        && sentEvents.size() == currentEvents.size()
                        && sentEvents.stream().allMatch(sent -> sent.hasContentOf(currentEvents.get(sent.id())))
                ? Optional.empty()
                : Optional.of(createDistribution(currentEvents));
    }

    /** Makes the next poll return all events, for a VEN that may have lost them. */
    public void scheduleResend() {
        lastDistributionTime = Instant.EPOCH;
    }

    /**
     * Logs each answer for the effects that have not ended, among those in its version of the event. Returns the first
     * refusal.
     */
    public Reply recordOpts(List<Opt> opts) {
        // The first read can replace a sent event with its cancellation, so the answers are matched before it.
        Map<Opt, Event> sentEvents = new LinkedHashMap<>();
        opts.forEach(opt -> findSentEvent(opt).ifPresent(sent -> sentEvents.put(opt, sent)));
        // A VEN may never repeat an optOut, so it is stored before anything can fail.
        sentEvents.forEach((opt, sent) -> {
            if (!opt.optIn() && !sent.cancelled()) {
                pendingOptOuts.add(sent);
            }
        });
        storeState();
        Map<String, Event> currentEvents = readCurrentEvents();
        Reply firstRefusal = Reply.OK;
        for (Opt opt : opts) {
            Reply reply = recordOpt(opt, Optional.ofNullable(sentEvents.get(opt)), currentEvents);
            firstRefusal = firstRefusal.isOk() ? reply : firstRefusal;
        }
        storeState();
        return firstRefusal;
    }

    private Reply recordOpt(Opt opt, Optional<Event> sent, Map<String, Event> currentEvents) {
        Event event = sent.orElse(currentEvents.get(opt.eventId()));
        if (event == null) {
            return new Reply(
                    ResponseCode.INVALID_ID, "eventID=" + InputErrors.quote(opt.eventId()) + " is not current");
        }
        if (sent.isEmpty() && event.modificationNumber() != opt.modificationNumber()) {
            scheduleResend();
            return new Reply(
                    ResponseCode.OUT_OF_SEQUENCE,
                    "modificationNumber=" + opt.modificationNumber() + " of " + event.id() + " is not current");
        }
        if (event.cancelled()) {
            lastDistribution.remove(event.id());
            return Reply.OK;
        }
        return recordResponses(event, opt.optIn());
    }

    private Optional<Event> findSentEvent(Opt opt) {
        return Optional.ofNullable(lastDistribution.get(opt.eventId()))
                .filter(sent -> numbers.denotesContent(opt.modificationNumber(), sent))
                .map(sent -> sent.withModificationNumber(opt.modificationNumber()));
    }

    private Reply recordResponses(Event event, boolean optIn) {
        EffectResponse response =
                optIn ? EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED : EffectResponse.EFFECT_RESPONSE_DECLINED;
        String reason = "OpenADR " + (optIn ? "optIn" : "optOut") + " to eventID=" + event.id() + " modificationNumber="
                + event.modificationNumber();
        Reply reply = Reply.OK;
        for (CertifiedEffect effect : event.effects()) {
            try {
                if (effect.end().isAfter(now)) {
                    log.recordResponse(effect.id(), response, reason);
                }
            } catch (ApiException e) {
                if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
                    throw e;
                }
                reply = new Reply(ResponseCode.NOT_ALLOWED, e.getError().getMessage());
            }
        }
        return reply;
    }

    /** Returns the events by id, ordered by start, with the numbers that derive from the log. */
    private Map<String, Event> readCurrentEvents() {
        now = log.readTime();
        while (!pendingOptOuts.isEmpty()) {
            var _ = recordResponses(pendingOptOuts.getFirst(), false);
            pendingOptOuts.removeFirst();
        }
        storeState();
        EffectSnapshot snapshot = log.readSnapshot(now);
        // The read may have waited for a quorum.
        now = log.readTime();
        Map<String, Event> events = indexById(EventSchedule.computeEvents(snapshot, now, Instant.MIN));
        lastReadIds = Set.copyOf(events.keySet());
        lastReadPosition = snapshot.getPosition();
        events.values().removeIf(event -> !event.getEnd().isAfter(now));
        if (!hasDerivedPastEvents) {
            addPastEvents(snapshot, events);
            numbers.setExistingIds(lastReadIds);
            log.listWithheldEffects().keySet().forEach(effect -> initiallyWithheldIds.add(effect.id()));
            hasDerivedPastEvents = true;
        }
        return events;
    }

    /** The file may be lost or old, so any event since its position may have been sent. */
    private void addPastEvents(EffectSnapshot snapshot, Map<String, Event> currentEvents) {
        currentEvents.forEach(lastDistribution::putIfAbsent);
        for (Event past : PastEvents.listCancellations(snapshot, position, now)) {
            if (!currentEvents.containsKey(past.id())) {
                lastDistribution.merge(
                        past.id(), past, (stored, _) -> past.getEnd().isAfter(stored.getEnd()) ? past : stored);
            }
        }
        maxEventCount = Math.max(maxEventCount, lastDistribution.size());
    }

    /** Lists a cancellation until the VEN answers it, because some VENs ignore an omission. */
    private List<Event> createDistribution(Map<String, Event> currentEvents) {
        log.listWithheldEffects().forEach(this::reportWithheldEffect);
        List<Event> cancellations = listSentEvents().stream()
                .filter(sent -> !currentEvents.containsKey(sent.id()))
                .map(sent -> numbers.numberCancellation(sent, now))
                .toList();
        List<Event> distribution = new ArrayList<>(cancellations);
        currentEvents.values().forEach(event -> distribution.add(numberEvent(event)));
        // OpenADR lists active events first. One that replaces a cancelled event must still follow that cancellation.
        distribution.sort(Comparator.comparing(event -> event.cancelled()
                || event.getStart().isAfter(now)
                || cancellations.stream()
                        .anyMatch(cancelled -> cancelled.getStart().isBefore(event.getEnd()))));
        numbers.setExistingIds(lastReadIds);
        lastDistribution = indexById(distribution);
        lastDistributionTime = now;
        position = lastReadPosition;
        sentFormat = format;
        maxEventCount = Math.max(maxEventCount, distribution.size());
        storeState();
        return List.copyOf(distribution);
    }

    private Event numberEvent(Event derived) {
        Event sent = lastDistribution.get(derived.id());
        boolean mayHaveOtherFormat = !sentFormat.equals(format)
                && (!sentFormat.equals(SignalFormat.UNKNOWN)
                        || derived.effects().stream().anyMatch(effect -> log.isAnswered(effect.id())));
        if (sent == null || !sent.hasContentOf(derived) || mayHaveOtherFormat) {
            return numbers.numberChange(derived, sent, now);
        }
        boolean isAnswered =
                sent.effects().stream().allMatch(effect -> !effect.end().isAfter(now) || log.isAnswered(effect.id()));
        return numbers.numberRepeat(sent, isAnswered, now);
    }

    /** The pledges that rest on a withheld effect must learn that it is not delivered, so it is declined when it is due. */
    private void reportWithheldEffect(CertifiedEffect effect, String cause) {
        if (!effect.end().isAfter(now)) {
            return;
        }
        String description = "effect_id=" + effect.id() + " cannot be sent to its OpenADR controller: " + cause;
        LOGGER.error("Withholding an effect that starts at {}: {}", effect.start(), description);
        boolean isAnswered = log.isAnswered(effect.id());
        boolean mayBeHeld = (isAnswered && initiallyWithheldIds.contains(effect.id()))
                || lastDistribution.values().stream()
                        .flatMap(sent -> sent.effects().stream())
                        .anyMatch(sent -> sent.id().equals(effect.id()));
        if (mayBeHeld) {
            // A distribution without the effect would cancel it.
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, description);
        }
        if (!isAnswered && !effect.start().isAfter(now)) {
            log.recordResponse(
                    effect.id(), EffectResponse.EFFECT_RESPONSE_DECLINED, "the OpenADR adapter could not send it");
        }
    }

    private void requireNoSentEvent() {
        now = log.readTime();
        for (Event sent : listSentEvents()) {
            if (!sent.cancelled()) {
                throw InputErrors.create("product cannot change to " + format.product() + " until " + sent.getEnd()
                        + ", because the VEN has eventID=" + sent.id() + " of product=" + sentFormat.product());
            }
        }
    }

    private boolean storeState() {
        return distributionFile.writeContents(new DistributionFile.Contents(
                List.copyOf(lastDistribution.values()), position, sentFormat, List.copyOf(pendingOptOuts)));
    }

    private List<Event> listSentEvents() {
        return lastDistribution.values().stream()
                .filter(event -> event.getEnd().isAfter(now))
                .toList();
    }

    private static Map<String, Event> indexById(Collection<Event> events) {
        Map<String, Event> eventsById = new LinkedHashMap<>();
        events.forEach(event -> eventsById.put(event.id(), event));
        return eventsById;
    }
}
