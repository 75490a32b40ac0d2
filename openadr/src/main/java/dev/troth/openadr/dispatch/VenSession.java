package dev.troth.openadr.dispatch;

import com.google.common.collect.Maps;
import dev.troth.client.TrothClient;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one VEN has been sent. After a restart the VEN receives the same events again. A method throws
 * {@link ApiException} if it cannot read or write the organization's log.
 *
 * <p>One thread at a time may use it, except for {@link #receiveOpts}. The monitor guards writes to the state which that
 * method uses, and is never held during a request to the organization.
 */
public final class VenSession {
    /** HTTP does not tell a server whether its response arrived, so an unchanged distribution is repeated. */
    static final Duration RESEND_INTERVAL = Duration.ofSeconds(15);

    /** After this many calls of {@link #completePendingWork} without a poll, the withheld effects are read again. */
    static final int MAX_IDLE_CALL_COUNT = 15;

    /** How long before an effect's window the VEN must be able to receive a change of it. */
    static final Duration CHANGE_LEAD_TIME = Duration.ofMinutes(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(VenSession.class);

    private final EffectLog log;
    private final DistributionFile distributionFile;
    private final SignalFormat format;
    private final ModificationNumbers numbers = new ModificationNumbers();
    /** The events whose optOut has arrived and is not yet logged, each with the time of arrival. */
    private final SequencedMap<Event, Supplier<Instant>> pendingOptOuts = new LinkedHashMap<>();

    private final UnmatchedOptOuts unmatchedOptOuts = new UnmatchedOptOuts();
    private final UnconfirmedOptOuts unconfirmedOptOuts = new UnconfirmedOptOuts();
    /** By id. The events that the file had when this session began. */
    private final Map<String, Event> initialEvents;
    /** A version that was numbered before this time may lack effects of {@link #initialEvents}. */
    private final Instant initialEventsReadAt;
    /** By id. Excludes the cancellations that the VEN has answered. */
    private Map<String, Event> lastDistribution;
    /** The time of the last read that changed an uncancelled event of {@link #lastDistribution}. */
    private Instant eventsReadAt;
    /** The events of {@link #lastDistribution} that a replay added, and that have not been sent since. */
    private final Set<String> derivedIds = new HashSet<>();

    private Instant lastDistributionTime = Instant.EPOCH;
    /** The position in the history that {@link #lastDistribution} reflects. */
    private Position position;

    private SignalFormat sentFormat;
    private Position lastReadPosition = Position.START;
    private Set<String> lastReadIds = Set.of();
    /**
     * The effects that the first read withheld, and whose acknowledgement an earlier process may have logged for the VEN.
     */
    private final Set<String> initiallyWithheldIds = new HashSet<>();
    /** The withheld effects whose acknowledgement is known to be another client's. */
    private Set<String> unsentEffectIds;

    private final RestoredIds restoredIds = new RestoredIds();
    private WithheldEvents withheldEvents = new WithheldEvents(List.of(), List.of());
    private final boolean mayHaveLegacyIds;

    private Instant now = Instant.EPOCH;
    /** The time for which the last snapshot and its replay were computed. {@link #now} is read after them. */
    private Instant snapshotTime = Instant.EPOCH;

    private boolean hasDerivedPastEvents;
    private boolean hasRestoredReplacedIds;
    private int idleCallCount;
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
        this.initialEvents = indexById(stored.events());
        this.initialEventsReadAt = stored.eventsReadAt();
        this.eventsReadAt = stored.eventsReadAt();
        derivedIds.addAll(stored.derivedIds());
        stored.unconfirmedOptOuts().forEach(unconfirmedOptOuts::addOptOut);
        stored.pendingOptOuts().forEach(event -> pendingOptOuts.put(event, () -> Instant.MIN));
        stored.unmatchedOptOuts()
                .forEach((optOut, arrivalTime) -> unmatchedOptOuts.addOptOut(optOut, () -> arrivalTime));
        this.unsentEffectIds = stored.unsentEffectIds();
        this.mayHaveLegacyIds = sentFormat.equals(SignalFormat.UNKNOWN);
        restoredIds.addIds(stored.restoredIds());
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
        restoredIds.addIds(lastDistribution.keySet());
        for (Event event : former.events()) {
            lastDistribution.putIfAbsent(event.id(), PastEvents.createCancellation(event.id(), event.effects()));
        }
        Set<String> ownHashes = new HashSet<>(sentFormat.certificateHashes());
        ownHashes.addAll(format.certificateHashes());
        // Empty settings match no configuration, so the next distribution raises every number.
        sentFormat = new SignalFormat(format.product(), "", ownHashes);
        if (storeState()) {
            Set<String> formerHashes = new HashSet<>(former.format().certificateHashes());
            formerHashes.removeAll(format.certificateHashes());
            var formerFormat = new SignalFormat(former.format().product(), "", formerHashes);
            formerFile.writeContents(former.withFormat(formerFormat));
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

    /**
     * Does what must not wait for the VEN's next request: the first read, logging an optOut after a failure, and declining
     * a withheld effect. Call it once a second.
     */
    public void completePendingWork() {
        if (!hasDerivedPastEvents || hasStoredOptOut()) {
            var _ = readCurrentEvents();
        }
        if (++idleCallCount >= MAX_IDLE_CALL_COUNT) {
            // An offline VEN keeps running its events, so this read must not decline one that has lost its condition.
            now = log.readTime();
            logPendingOptOuts();
            log.refreshWithheldEffects(now);
            declineEffects(listDueUnsentEffects());
            idleCallCount = 0;
        }
    }

    /** Returns all current events. The VEN treats one that is omitted as cancelled. */
    public List<Event> distributeEvents() {
        return createDistribution(readDeliverableEvents());
    }

    /** As {@link #distributeEvents}, or empty if the VEN has recently been sent the same distribution. */
    public Optional<List<Event>> pollEvents() {
        Map<String, Event> currentEvents = readDeliverableEvents();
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

    /** Answers, with the events that they denoted on arrival. */
    public record ReceivedOpts(List<Opt> opts, Map<Opt, Event> sentEvents) {}

    /** Stores each optOut without waiting for the organization. Any thread may call it. */
    public synchronized ReceivedOpts receiveOpts(List<Opt> opts) {
        // The first read can replace a sent event with its cancellation, so the answers are matched before it.
        Map<Opt, Event> sentEvents = new LinkedHashMap<>();
        opts.forEach(opt -> findSentEvent(opt).ifPresent(sent -> sentEvents.put(opt, sent)));
        opts.stream().filter(this::exceedsSentNumber).forEach(opt -> numbers.markNumberStale(opt.eventId()));
        // A VEN may never repeat an optOut, so it is stored before anything can fail.
        sentEvents.forEach((opt, sent) -> {
            if (!opt.optIn() && !sent.cancelled()) {
                Supplier<Instant> arrivalTime = log.captureTime();
                pendingOptOuts.putIfAbsent(sent.withoutEndedEffects(arrivalTime.get()), arrivalTime);
            }
            if (!sent.cancelled()) {
                unconfirmedOptOuts.recordAnswer(sent);
            }
            if (sentFormat.equals(format) && !sent.cancelled()) {
                restoredIds.recordAnswer(sent.id());
            }
        });
        opts.stream()
                .filter(opt -> !opt.optIn() && !sentEvents.containsKey(opt) && !numbers.isCreated(opt.eventId()))
                .filter(opt -> !hasDerivedPastEvents || lastDistribution.containsKey(opt.eventId()))
                .forEach(opt -> unmatchedOptOuts.addOptOut(opt, log.captureTime()));
        storeState();
        return new ReceivedOpts(opts, sentEvents);
    }

    /**
     * Logs each answer for the effects that have not ended, among those in its version of the event. Returns the first
     * refusal.
     */
    public Reply recordOpts(ReceivedOpts received) {
        Map<String, Event> currentEvents = readCurrentEvents();
        Reply firstRefusal = Reply.OK;
        for (Opt opt : received.opts()) {
            Reply reply = recordOpt(opt, findAnsweredEvent(received, opt), currentEvents);
            firstRefusal = firstRefusal.isOk() ? reply : firstRefusal;
        }
        storeState();
        return firstRefusal;
    }

    private synchronized Optional<Event> findAnsweredEvent(ReceivedOpts received, Opt opt) {
        return Optional.ofNullable(received.sentEvents().get(opt)).or(() -> unmatchedOptOuts.findMatchedEvent(opt));
    }

    private Reply recordOpt(Opt opt, Optional<Event> sent, Map<String, Event> currentEvents) {
        Event event = sent.orElse(currentEvents.get(opt.eventId()));
        if (event == null) {
            return new Reply(
                    ResponseCode.INVALID_ID, "eventID=" + InputErrors.quote(opt.eventId()) + " is not current");
        }
        if (isUnconfirmed(opt) || (sent.isEmpty() && !denotesDerivedEvent(opt, event))) {
            scheduleResend();
            return new Reply(
                    ResponseCode.OUT_OF_SEQUENCE,
                    "modificationNumber=" + opt.modificationNumber() + " of " + event.id() + " is not current");
        }
        if (event.cancelled()) {
            synchronized (this) {
                lastDistribution.computeIfPresent(event.id(), (_, last) -> last.cancelled() ? null : last);
            }
            return Reply.OK;
        }
        return recordResponses(
                event.withModificationNumber(opt.modificationNumber()).withoutEndedEffects(now), opt.optIn());
    }

    private synchronized boolean isUnconfirmed(Opt opt) {
        return unconfirmedOptOuts.containsOpt(opt);
    }

    private boolean denotesDerivedEvent(Opt opt, Event derived) {
        return derived.modificationNumber() == opt.modificationNumber() || isUnstoredRepeat(opt, derived);
    }

    private boolean exceedsSentNumber(Opt opt) {
        Event sent = lastDistribution.get(opt.eventId());
        return sent != null && opt.modificationNumber() > sent.modificationNumber();
    }

    /**
     * Returns whether {@code opt} names a Unix-time number that a lost or old file lacks, and that can only denote the
     * content of {@code current}. Under one id, an event only gains effects.
     */
    private synchronized boolean isUnstoredRepeat(Opt opt, Event current) {
        return (exceedsSentNumber(opt) || !current.getEnd().isAfter(now))
                && !numbers.isCreated(current.id())
                && !restoredIds.mayBeRestored(current.id())
                && opt.modificationNumber()
                        >= current.effects().getLast().decidedAt().getEpochSecond()
                && opt.modificationNumber() <= now.getEpochSecond()
                && (current.effects().size() == 1 || current.effects().equals(listStoredEffects(opt)));
    }

    /** Returns the effects that, by the initial file, the event had before the Unix time that is {@code opt}'s number. */
    private List<CertifiedEffect> listStoredEffects(Opt opt) {
        Event stored = initialEvents.get(opt.eventId());
        return stored != null && !stored.cancelled() && opt.modificationNumber() > initialEventsReadAt.getEpochSecond()
                ? stored.effects()
                : List.of();
    }

    /**
     * Matches an optOut to a version that the file lacks, and that may have only some of the effects of {@code current}.
     * Returns those that it certainly has, and adds the possible ones to {@link #unconfirmedOptOuts}.
     */
    private Optional<Event> matchUnknownVersion(Opt opt, Instant arrivalTime, Event current) {
        // Every version has the effect after which its event is named.
        List<CertifiedEffect> effects = current.effects().stream()
                .dropWhile(effect ->
                        !current.id().equals(opt.eventId()) && !(opt.eventId() + "~").startsWith(effect.id() + "~"))
                .toList();
        long number = opt.modificationNumber();
        boolean isTimeNumber = number > current.modificationNumber();
        Predicate<CertifiedEffect> mayPrecedeVersion =
                effect -> !isTimeNumber || effect.decidedAt().getEpochSecond() <= number;
        if (effects.isEmpty() || !mayPrecedeVersion.test(effects.getFirst()) || !mayBeHeldVersion(opt, current)) {
            return Optional.empty();
        }
        List<CertifiedEffect> storedEffects = isTimeNumber ? listStoredEffects(opt) : List.of();
        List<CertifiedEffect> certain = new ArrayList<>();
        List<CertifiedEffect> possible = new ArrayList<>();
        for (CertifiedEffect effect : effects) {
            if (certain.isEmpty() || storedEffects.contains(effect)) {
                certain.add(effect);
            } else if (mayPrecedeVersion.test(effect)
                    // An effect that overlaps no earlier one had its own event, which the VEN may still run.
                    && Stream.concat(certain.stream(), possible.stream())
                            .anyMatch(earlier -> earlier.overlaps(effect.start(), effect.end()))) {
                possible.add(effect);
            }
        }
        unconfirmedOptOuts.addOptOut(
                new Event(opt.eventId(), number, false, possible).withoutEndedEffects(arrivalTime));
        return Optional.of(new Event(opt.eventId(), number, false, List.copyOf(certain)));
    }

    /** Returns false if {@code opt} is known to be superseded, or if its number may be that of a cancellation. */
    private boolean mayBeHeldVersion(Opt opt, Event current) {
        String id = opt.eventId();
        boolean isSuperseded = lastDistribution.containsKey(id) && !derivedIds.contains(id) && !exceedsSentNumber(opt);
        boolean mayHaveBeenCancelled = !current.id().equals(id)
                || (restoredIds.mayBeRestored(id)
                        && current.effects().getFirst().end().isAfter(now));
        return !isSuperseded
                && !numbers.isCreated(id)
                && opt.modificationNumber() <= now.getEpochSecond()
                && (opt.modificationNumber() == 0 || !mayHaveBeenCancelled);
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
                log.recordResponse(effect.id(), response, reason);
            } catch (ApiException e) {
                ErrorCode code = e.getError().getCode();
                boolean isRetired =
                        code == ErrorCode.ERROR_CODE_NOT_FOUND && !effect.end().isAfter(now);
                if (code != ErrorCode.ERROR_CODE_INVALID_STATE && !isRetired) {
                    throw e;
                }
                reply = new Reply(ResponseCode.NOT_ALLOWED, e.getError().getMessage());
            }
        }
        return reply;
    }

    /** As {@link #readCurrentEvents}, after it has declined each effect that the VEN cannot be told to deliver. */
    private Map<String, Event> readDeliverableEvents() {
        Map<String, Event> events = readCurrentEvents();
        List<CertifiedEffect> undeliverable = new ArrayList<>(listDueUnsentEffects());
        undeliverable.addAll(listIgnoredEffects(events));
        undeliverable.addAll(listBlockingEffects(events));
        declineEffects(undeliverable);
        idleCallCount = 0;
        // A decline is itself a change that a withheld effect may block.
        return undeliverable.isEmpty() ? events : readDeliverableEvents();
    }

    /** The pledges that rest on an effect must learn that it is not delivered. */
    private void declineEffects(List<CertifiedEffect> effects) {
        for (CertifiedEffect effect : effects) {
            LOGGER.error("Declining effect_id={}, which cannot be delivered to its OpenADR controller", effect.id());
            log.recordResponse(
                    effect.id(), EffectResponse.EFFECT_RESPONSE_DECLINED, "the OpenADR adapter could not send it");
        }
    }

    private synchronized List<CertifiedEffect> listDueUnsentEffects() {
        return streamWithheldEffects()
                .filter(effect -> !effect.start().isAfter(now) && !log.isAnswered(effect.id()) && !mayBeHeld(effect))
                .toList();
    }

    /** Another id would exist only in the state file, so it could not be cancelled after the file is lost. */
    private synchronized List<CertifiedEffect> listIgnoredEffects(Map<String, Event> currentEvents) {
        return currentEvents.values().stream()
                .filter(event -> restoredIds.isIgnored(event.id(), now)
                        && !event.getStart().isAfter(now))
                .flatMap(event -> event.effects().stream())
                .filter(effect -> effect.end().isAfter(now))
                .toList();
    }

    /** A withheld effect that the VEN may hold prevents every distribution. Returns those once another change is due. */
    private synchronized List<CertifiedEffect> listBlockingEffects(Map<String, Event> currentEvents) {
        List<CertifiedEffect> heldEffects =
                streamWithheldEffects().filter(this::mayBeHeld).toList();
        return heldEffects.isEmpty() || hasDueChange(currentEvents) ? heldEffects : List.of();
    }

    private boolean hasDueChange(Map<String, Event> currentEvents) {
        Set<CertifiedEffect> changed =
                new HashSet<>(log.listChangedEffects(sentFormat.equals(format) ? position : Position.START));
        changed.removeAll(log.listWithheldEffects().keySet());
        // The response that had one of these may have been lost.
        lastDistribution.values().stream().filter(Event::cancelled).forEach(event -> changed.addAll(event.effects()));
        currentEvents.values().stream()
                .flatMap(event -> event.effects().stream())
                .filter(effect -> !log.isAnswered(effect.id()))
                .forEach(changed::add);
        return changed.stream().anyMatch(effect -> effect.overlaps(now, now.plus(CHANGE_LEAD_TIME)));
    }

    private Stream<CertifiedEffect> streamWithheldEffects() {
        return log.listWithheldEffects().keySet().stream()
                .filter(effect -> effect.end().isAfter(now));
    }

    private boolean mayBeHeld(CertifiedEffect withheld) {
        return initiallyWithheldIds.contains(withheld.id())
                || lastDistribution.values().stream()
                        .filter(sent -> !sent.cancelled())
                        .flatMap(sent -> sent.effects().stream())
                        .anyMatch(sent -> sent.id().equals(withheld.id()));
    }

    /** Returns the events by id, ordered by start, with the numbers that derive from the log. */
    private Map<String, Event> readCurrentEvents() {
        while (true) {
            now = log.readTime();
            logPendingOptOuts();
            EffectSnapshot snapshot = log.readSnapshot(now);
            Map<String, Event> events = deriveEvents(snapshot);
            if (!matchOptOuts(snapshot)) {
                return events;
            }
        }
    }

    private void logPendingOptOuts() {
        synchronized (this) {
            unconfirmedOptOuts
                    .removeDueOptOuts(now)
                    .forEach(event -> pendingOptOuts.putIfAbsent(event, () -> Instant.MIN));
        }
        for (var optOut = findPendingOptOut(); optOut != null; optOut = findPendingOptOut()) {
            Event event = optOut.getKey();
            Reply reply =
                    recordResponses(event.withoutEndedEffects(optOut.getValue().get()), false);
            if (!reply.isOk()) {
                LOGGER.error("The organization refused the optOut for eventID={}: {}", event.id(), reply);
            }
            synchronized (this) {
                pendingOptOuts.remove(event);
            }
        }
        storeState();
    }

    /** Returns whether an unmatched optOut has become a pending one. */
    private synchronized boolean matchOptOuts(EffectSnapshot snapshot) {
        if (unmatchedOptOuts.isEmpty()) {
            return false;
        }
        Map<String, Event> events = indexById(EventSchedule.computeEvents(snapshot, now, Instant.MIN));
        Map<Event, Supplier<Instant>> matches = unmatchedOptOuts.matchEvents(
                (opt, arrivalTime) -> Optional.ofNullable(events.get(opt.eventId()))
                        .filter(event -> denotesDerivedEvent(opt, event))
                        .map(event -> event.withModificationNumber(opt.modificationNumber()))
                        .or(() -> events.values().stream()
                                .map(event -> matchUnknownVersion(opt, arrivalTime, event))
                                .flatMap(Optional::stream)
                                .findFirst()),
                now);
        matches.forEach(pendingOptOuts::putIfAbsent);
        storeState();
        return !matches.isEmpty();
    }

    private Map<String, Event> deriveEvents(EffectSnapshot snapshot) {
        snapshotTime = now;
        lastReadPosition = snapshot.getPosition(now);
        List<Event> pastEvents = needsReplay()
                ? PastEvents.listCancellations(log, snapshot, position, mayHaveLegacyIds, now)
                : List.of();
        if (!hasDerivedPastEvents) {
            withheldEvents = PastEvents.deriveWithheldEvents(log, snapshot, position, mayHaveLegacyIds, now);
        }
        // The reads may have waited for a quorum.
        now = log.readTime();
        return applySnapshot(snapshot, pastEvents);
    }

    /** A replay omits withheld effects, so it is repeated once one that the VEN may have ends, or is declined or verified. */
    private boolean needsReplay() {
        return !hasDerivedPastEvents || !listAnsweredWithheldIds(Set.of()).containsAll(initiallyWithheldIds);
    }

    private synchronized boolean hasStoredOptOut() {
        return !pendingOptOuts.isEmpty() || !unmatchedOptOuts.isEmpty();
    }

    private synchronized Map.@Nullable Entry<Event, Supplier<Instant>> findPendingOptOut() {
        return pendingOptOuts.firstEntry();
    }

    private synchronized Map<String, Event> applySnapshot(EffectSnapshot snapshot, List<Event> pastEvents) {
        Map<String, Event> events = indexById(EventSchedule.computeEvents(snapshot, now, Instant.MIN));
        lastReadIds = Set.copyOf(events.keySet());
        events.values().removeIf(event -> !event.getEnd().isAfter(now));
        Set<String> possiblyCancelledIds = listPossiblyCancelledIds(snapshot, events.keySet());
        for (Event event : events.values()) {
            if (mayHaveEndedBefore(event)
                    || possiblyCancelledIds.contains(event.id())
                    || restoredIds.containsId(event.id())) {
                restoredIds.addIds(List.of(event.id()));
                // The event's next number then exceeds every earlier one.
                lastDistribution.putIfAbsent(event.id(), PastEvents.createCancellation(event.id(), event.effects()));
            }
        }
        if (needsReplay()) {
            addPastEvents(pastEvents, events);
            numbers.setExistingIds(lastReadIds);
            initiallyWithheldIds.retainAll(listAnsweredWithheldIds(Set.of()));
        }
        if (!hasDerivedPastEvents) {
            initiallyWithheldIds.addAll(listAnsweredWithheldIds(unsentEffectIds));
            hasDerivedPastEvents = true;
        }
        unsentEffectIds = listAnsweredWithheldIds(initiallyWithheldIds);
        cancelWithheldEvents(snapshot, events);
        storeState();
        return events;
    }

    /** An effect without an answer may still have been sent, if both that answer and the file were lost. */
    private void cancelWithheldEvents(EffectSnapshot snapshot, Map<String, Event> currentEvents) {
        // While an effect prevents every distribution, the VEN keeps its events.
        if (withheldEvents.listIds().isEmpty() || streamWithheldEffects().anyMatch(this::mayBeHeld)) {
            return;
        }
        if (!hasRestoredReplacedIds) {
            // A process that could send every effect would have cancelled these ids.
            Set<String> replacedIds = new HashSet<>(currentEvents.keySet());
            EventSchedule.computeEvents(log.getReplaySnapshot(Instant.MAX), now)
                    .forEach(event -> replacedIds.remove(event.id()));
            for (String id : replacedIds) {
                Event sent = lastDistribution.get(id);
                if (sent != null && !sent.cancelled() && !derivedIds.contains(id)) {
                    // By the file, the VEN runs this event, so a late answer must not decline it.
                    restoredIds.addUncertainId(id);
                } else {
                    restoredIds.addIds(List.of(id));
                }
                numbers.markNumberStale(id);
            }
            hasRestoredReplacedIds = true;
        }
        List<Event> cancellations = withheldEvents.removeDueCancellations(log, snapshot, currentEvents.keySet(), now);
        restoredIds.addIds(cancellations.stream().map(Event::id).toList());
        addPastEvents(cancellations, Maps.filterKeys(currentEvents, withheldEvents.listIds()::contains));
    }

    /** A decline of another product's effect did cancel an id in an earlier release, or while that product was in doubt. */
    private Set<String> listPossiblyCancelledIds(EffectSnapshot snapshot, Set<String> currentIds) {
        EffectSnapshot withAllDeclines = log.getReplaySnapshot(Instant.MIN);
        if (withAllDeclines.equals(snapshot)) {
            return Set.of();
        }
        Set<String> ids = new HashSet<>(currentIds);
        Stream.concat(EventSchedule.computeEvents(withAllDeclines, now).stream(), lastDistribution.values().stream())
                .filter(event -> !event.cancelled())
                .forEach(event -> ids.remove(event.id()));
        return ids;
    }

    /** An event can end at the VEN before a poll delivers the effect that extends it. */
    private boolean mayHaveEndedBefore(Event event) {
        Event sent = lastDistribution.get(event.id());
        // Another client may acknowledge an effect, so an answer is evidence only if nothing is known of the event.
        boolean mayBeDelivered = sent == null
                && !hasDerivedPastEvents
                && log.isAnswered(event.effects().getLast().id());
        return !event.effects().getFirst().end().isAfter(now)
                && (sent == null || !sent.getEnd().isAfter(now))
                && !mayBeDelivered
                && (!hasDerivedPastEvents || numbers.hasExisted(event.id()));
    }

    private Set<String> listAnsweredWithheldIds(Set<String> excludedIds) {
        return log.listWithheldEffects().keySet().stream()
                .filter(effect -> effect.end().isAfter(snapshotTime))
                .map(CertifiedEffect::id)
                .filter(id -> log.isAnswered(id) && !excludedIds.contains(id))
                .collect(Collectors.toSet());
    }

    /** The file may be lost or old, so any event since its position may have been sent. */
    private void addPastEvents(List<Event> pastEvents, Map<String, Event> currentEvents) {
        for (Event event : currentEvents.values()) {
            if (lastDistribution.putIfAbsent(event.id(), event) == null) {
                derivedIds.add(event.id());
                eventsReadAt = now;
                if (hasAnsweredEffect(event)) {
                    numbers.markNumberStale(event.id());
                }
            }
        }
        for (Event past : pastEvents) {
            if (!currentEvents.containsKey(past.id())) {
                lastDistribution.merge(
                        past.id(), past, (stored, _) -> past.getEnd().isAfter(stored.getEnd()) ? past : stored);
            }
        }
        maxEventCount = Math.max(maxEventCount, lastDistribution.size());
    }

    private List<Event> createDistribution(Map<String, Event> currentEvents) {
        log.listWithheldEffects().forEach(this::reportWithheldEffect);
        return recordDistribution(currentEvents);
    }

    /** Lists a cancellation until the VEN answers it, because some VENs ignore an omission. */
    private synchronized List<Event> recordDistribution(Map<String, Event> currentEvents) {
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
        restoredIds.recordDistribution(
                currentEvents.keySet(), streamWithheldEffects().findAny().isPresent(), now);
        if (currentEvents.values().stream().anyMatch(event -> !event.hasContentOf(lastDistribution.get(event.id())))) {
            eventsReadAt = now;
        }
        derivedIds.clear();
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
        boolean mayHaveOtherFormat =
                !sentFormat.equals(format) && (!sentFormat.equals(SignalFormat.UNKNOWN) || hasAnsweredEffect(derived));
        if (sent == null || !sent.hasContentOf(derived) || mayHaveOtherFormat) {
            return numbers.numberChange(derived, sent, now);
        }
        if (numbers.hasStaleNumber(sent.id())) {
            return numbers.raiseStaleNumber(derived, sent, now);
        }
        boolean isAnswered =
                sent.effects().stream().allMatch(effect -> !effect.end().isAfter(now) || log.isAnswered(effect.id()));
        return numbers.numberRepeat(
                sent,
                isAnswered && !restoredIds.mayBeRestored(sent.id()) && !unconfirmedOptOuts.containsEffectOf(sent),
                now);
    }

    private boolean hasAnsweredEffect(Event event) {
        return event.effects().stream().anyMatch(effect -> log.isAnswered(effect.id()));
    }

    private void reportWithheldEffect(CertifiedEffect effect, String cause) {
        if (!effect.end().isAfter(snapshotTime)) {
            return;
        }
        String description = "effect_id=" + effect.id() + " cannot be sent to its OpenADR controller: " + cause;
        LOGGER.error("Withholding an effect that starts at {}: {}", effect.start(), description);
        if (mayBeHeld(effect)) {
            // A distribution without the effect would cancel it.
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, description);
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

    private synchronized boolean storeState() {
        return distributionFile.writeContents(new DistributionFile.Contents(
                List.copyOf(lastDistribution.values()),
                position,
                sentFormat,
                List.copyOf(pendingOptOuts.keySet()),
                unmatchedOptOuts.getArrivalTimes(),
                unsentEffectIds,
                restoredIds.listIds(),
                eventsReadAt,
                unconfirmedOptOuts.listOptOuts(),
                Set.copyOf(derivedIds)));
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
