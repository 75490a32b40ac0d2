package dev.troth.openadr.dispatch;

import com.google.common.collect.Maps;
import dev.troth.client.TrothClient;
import dev.troth.openadr.dispatch.Confirmations.Cause;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one VEN its events, and logs its answers. After a restart the VEN receives the same events again. A method throws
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
    private final Confirmations confirmations = new Confirmations();
    private final SentEvents sentEvents;
    private final WithheldEffects withheldEffects;
    private final EventReader reader;
    private final VersionResolver resolver;
    /** The events whose optOut has arrived and is not yet logged, each with the time of arrival. */
    private final SequencedMap<Event, Supplier<Instant>> pendingOptOuts = new LinkedHashMap<>();

    private final UnmatchedOptOuts unmatchedOptOuts = new UnmatchedOptOuts();

    private Instant lastDistributionTime = Instant.EPOCH;
    private Instant now = Instant.EPOCH;
    /** The time for which the last snapshot and its replay were computed. {@link #now} is read after them. */
    private Instant snapshotTime = Instant.EPOCH;

    private int idleCallCount;

    public VenSession(TrothClient client, String resourceId, SignalFormat format, Path stateDirectory) {
        this(
                new ClientEffectLog(client, resourceId, format.product()),
                new DistributionFile(stateDirectory, resourceId),
                format);
    }

    VenSession(EffectLog log, DistributionFile distributionFile, SignalFormat format) {
        this.log = log;
        this.distributionFile = distributionFile;
        DistributionFile.Contents stored = distributionFile.readContents();
        boolean hasKnownFormat = !stored.format().equals(SignalFormat.UNKNOWN);
        this.sentEvents = new SentEvents(log, format, confirmations, stored);
        this.withheldEffects = new WithheldEffects(log, sentEvents, stored.unsentEffectIds());
        this.reader = new EventReader(log, sentEvents, withheldEffects, !hasKnownFormat);
        this.resolver = new VersionResolver(log, sentEvents, stored);
        stored.unconfirmedOptOuts().forEach(optOut -> confirmations.requireConfirmation(optOut, Cause.OPT_OUT));
        stored.pendingOptOuts().forEach(event -> pendingOptOuts.put(event, () -> Instant.MIN));
        stored.unmatchedOptOuts()
                .forEach((optOut, arrivalTime) -> unmatchedOptOuts.addOptOut(optOut, () -> arrivalTime));
        if (hasKnownFormat && !stored.format().product().equals(format.product())) {
            requireNoSentEvent(stored.format().product(), format.product());
        }
        if (!stored.format().certificateHashes().containsAll(format.certificateHashes())) {
            distributionFile
                    .listFilesOfOtherResources(format.certificateHashes())
                    .forEach(formerFile -> importCancellations(formerFile, format));
        }
    }

    /**
     * Cancels the events that the VEN got for the resource of {@code formerFile}. Its certificate hashes move to this
     * session's file, so that a later change of resource is detected even if it restores the former one.
     */
    private void importCancellations(DistributionFile formerFile, SignalFormat format) {
        DistributionFile.Contents former = formerFile.readContents();
        sentEvents.importCancellations(former.events());
        if (storeState()) {
            Set<String> formerHashes = new HashSet<>(former.format().certificateHashes());
            formerHashes.removeAll(format.certificateHashes());
            var formerFormat = new SignalFormat(former.format().product(), "", formerHashes);
            formerFile.writeContents(former.withFormat(formerFormat));
        }
    }

    /** Returns whether an earlier run has served a VEN of {@code resourceId}. */
    public static boolean hasStoredState(Path stateDirectory, String resourceId) {
        return new DistributionFile(stateDirectory, resourceId).exists();
    }

    /** Returns the organization's time at the last read. */
    public Instant getTime() {
        return now;
    }

    /** Returns the most events that the VEN may have to answer at once. Any thread may call it. */
    public int getMaxEventCount() {
        return sentEvents.getMaxEventCount();
    }

    /**
     * Does what must not wait for the VEN's next request: the first read, logging an optOut after a failure, and declining
     * a withheld effect. Call it once a second.
     */
    public void completePendingWork() {
        if (!reader.hasReadLog() || hasStoredOptOut()) {
            var _ = readCurrentEvents();
        }
        if (++idleCallCount >= MAX_IDLE_CALL_COUNT) {
            // An offline VEN keeps running its events, so this read must not decline one that has lost its condition.
            now = log.readTime();
            writeIfPermitted(this::logDueDeclines);
            log.refreshWithheldEffects(now);
            writeIfPermitted(() -> declineEffects(listDueUnsentEffects(), ResponseReasons.WITHHELD));
            idleCallCount = 0;
        }
    }

    /** Returns all current events. The VEN treats one that is omitted as cancelled. */
    public List<Event> distributeEvents() {
        return createDistribution(readDeliverableEvents());
    }

    /** As {@link #distributeEvents}, or empty if the VEN has recently been sent the same distribution. */
    public Optional<List<Event>> pollEvents() {
        CurrentEvents current = readDeliverableEvents();
        boolean isRecent = Duration.between(lastDistributionTime, now).abs().compareTo(RESEND_INTERVAL) < 0;
        return isRecent && isUnchanged(current.eventsById())
                ? Optional.empty()
                : Optional.of(createDistribution(current));
    }

    private synchronized boolean isUnchanged(Map<String, Event> currentEvents) {
        List<Event> events = sentEvents.listUnendedEvents(now);
        return events.size() == currentEvents.size()
                && events.stream()
                        .allMatch(sent -> sent.hasContentOf(currentEvents.get(sent.id()))
                                && !sentEvents.needsWarningModification(sent, now));
    }

    /** Returns the text of each warning in the comment of {@code event}, which is from the last distribution. */
    public synchronized List<String> formatWarnings(Event event) {
        if (event.cancelled()) {
            return List.of();
        }
        return event.effects().stream()
                .flatMap(effect -> Stream.ofNullable(sentEvents.findSentWarning(effect.id()))
                        .map(reason -> formatWarning(effect, reason)))
                .toList();
    }

    /** Returns the text of each warning or clearance that the comments of the last distribution lack. */
    public synchronized List<String> formatWarningUpdates() {
        return sentEvents.listUnendedEvents(now).stream()
                .filter(event -> !event.cancelled())
                .flatMap(event -> event.withoutEndedEffects(now).effects().stream())
                .filter(effect -> log.findWarning(effect.id()) != sentEvents.findSentWarning(effect.id()))
                .map(effect -> formatWarning(
                        effect,
                        Objects.requireNonNullElse(log.findWarning(effect.id()), WarningReason.WARNING_REASON_CLEARED)))
                .toList();
    }

    private static String formatWarning(CertifiedEffect effect, WarningReason reason) {
        return "warning=" + EffectWarnings.formatReason(reason) + " effect=" + effect.id();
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
        Map<Opt, Event> versions = new LinkedHashMap<>();
        opts.forEach(opt -> sentEvents.findVersion(opt).ifPresent(sent -> versions.put(opt, sent)));
        for (Opt opt : opts) {
            if (sentEvents.exceedsSentNumber(opt)) {
                sentEvents.markNumberStale(opt.eventId());
            }
            Event version = versions.get(opt);
            Supplier<Instant> arrivalTime = log.captureTime();
            if (version == null) {
                if (!opt.optIn() && (!reader.hasReadLog() || sentEvents.findEvent(opt.eventId()) != null)) {
                    unmatchedOptOuts.addOptOut(opt, arrivalTime);
                }
            } else if (!version.cancelled()) {
                sentEvents.recordAnswer(version);
                if (!opt.optIn()) {
                    pendingOptOuts.putIfAbsent(version.withoutEndedEffects(arrivalTime.get()), arrivalTime);
                }
            }
        }
        // A VEN may never repeat an optOut, so it is stored before anything can fail.
        storeState();
        return new ReceivedOpts(opts, versions);
    }

    /**
     * Logs each answer for the effects that have not ended, among those in its version of the event. Returns the first
     * refusal.
     */
    public Reply recordOpts(ReceivedOpts received) {
        Map<String, Event> currentEvents = readCurrentEvents().eventsById();
        sendIndependentResponses(received, currentEvents);
        Reply firstRefusal = Reply.OK;
        for (Opt opt : received.opts()) {
            Reply reply = recordOpt(opt, findAnsweredEvent(received, opt), currentEvents);
            firstRefusal = firstRefusal.isOk() ? reply : firstRefusal;
        }
        storeState();
        return firstRefusal;
    }

    /** Logged one by one, a month's answers would outlast the request. Answers that share an effect keep their order. */
    private void sendIndependentResponses(ReceivedOpts received, Map<String, Event> currentEvents) {
        Map<String, RespondToEffectRequest> requestsById = new LinkedHashMap<>();
        for (Opt opt : received.opts()) {
            Event event = findAnsweredEvent(received, opt).orElse(null);
            if (event == null
                    || isAmbiguous(opt, event, /* isMatched= */ true)
                    || acceptsLostEffect(opt, event, currentEvents)) {
                return;
            }
            if (event.cancelled()) {
                continue;
            }
            for (CertifiedEffect effect : event.withoutEndedEffects(now).effects()) {
                var request = RespondToEffectRequest.newBuilder()
                        .setEffectId(effect.id())
                        .setResponse(toResponse(opt))
                        .setReason(ResponseReasons.formatOpt(opt));
                if (log.isLostInRecovery(effect) || requestsById.put(effect.id(), request.build()) != null) {
                    return;
                }
            }
        }
        log.sendResponses(List.copyOf(requestsById.values()));
    }

    private static EffectResponse toResponse(Opt opt) {
        return opt.optIn() ? EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED : EffectResponse.EFFECT_RESPONSE_DECLINED;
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
        if (isAmbiguous(opt, event, sent.isPresent()) || acceptsLostEffect(opt, event, currentEvents)) {
            scheduleResend();
            return new Reply(
                    ResponseCode.OUT_OF_SEQUENCE,
                    "modificationNumber=" + opt.modificationNumber() + " of " + event.id() + " is not current");
        }
        if (event.cancelled()) {
            synchronized (this) {
                sentEvents.removeCancellation(event.id());
            }
            return Reply.OK;
        }
        if (sent.isEmpty()) {
            synchronized (this) {
                sentEvents.recordUnmatchedAnswer(event);
            }
        }
        return logOpt(opt, event.withoutEndedEffects(now).effects());
    }

    private synchronized boolean isAmbiguous(Opt opt, Event event, boolean isMatched) {
        return confirmations.containsOptOut(opt) || (!isMatched && !resolver.denotesEvent(opt, event, now));
    }

    /** After a site recovery, an effect's id can return with another power or window, which the VEN has not accepted. */
    private static boolean acceptsLostEffect(Opt opt, Event event, Map<String, Event> currentEvents) {
        if (!opt.optIn() || event.cancelled() || event.hasContentOf(currentEvents.get(event.id()))) {
            return false;
        }
        Map<String, CertifiedEffect> sentById = Maps.uniqueIndex(event.effects(), CertifiedEffect::id);
        return currentEvents.values().stream()
                .flatMap(current -> current.effects().stream())
                .anyMatch(effect -> {
                    CertifiedEffect sent = sentById.getOrDefault(effect.id(), effect);
                    return sent.kw() != effect.kw()
                            || !sent.start().equals(effect.start())
                            || !sent.end().equals(effect.end());
                });
    }

    private Reply logOpt(Opt opt, List<CertifiedEffect> effects) {
        return logResponses(effects, toResponse(opt), ResponseReasons.formatOpt(opt));
    }

    private Reply logResponses(List<CertifiedEffect> effects, EffectResponse response, String reason) {
        Reply reply = Reply.OK;
        for (CertifiedEffect effect : effects) {
            if (log.isLostInRecovery(effect)) {
                reply = new Reply(ResponseCode.NOT_ALLOWED, "a site recovery has lost effect_id=" + effect.id());
                continue;
            }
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

    /** A former agent may not respond, but its VEN must still get cancellations. The responses stay due. */
    private static void writeIfPermitted(Runnable write) {
        try {
            write.run();
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_PERMISSION_DENIED) {
                throw e;
            }
            LOGGER.error("Cannot log a decline: {}", e.getMessage());
        }
    }

    /** The pledges that rest on an effect must learn that it is not delivered. */
    private void declineEffects(List<CertifiedEffect> effects, String reason) {
        for (CertifiedEffect effect : effects) {
            Reply reply = logResponses(List.of(effect), EffectResponse.EFFECT_RESPONSE_DECLINED, reason);
            LOGGER.error("Declining effect_id={}, because {}: {}", effect.id(), reason, reply.description());
        }
    }

    /** As {@link #readCurrentEvents}, after it has declined each effect that the VEN cannot be told to deliver. */
    private CurrentEvents readDeliverableEvents() {
        CurrentEvents current = readCurrentEvents();
        List<CertifiedEffect> unsent = listDueUnsentEffects();
        List<CertifiedEffect> blocking = listBlockingEffects(current);
        writeIfPermitted(() -> {
            declineEffects(unsent, ResponseReasons.WITHHELD);
            declineEffects(blocking, ResponseReasons.BLOCKING);
        });
        idleCallCount = 0;
        // A decline is itself a change that a withheld effect may block.
        boolean hasDeclined =
                Stream.concat(unsent.stream(), blocking.stream()).anyMatch(effect -> log.isDeclined(effect.id()));
        return hasDeclined ? readDeliverableEvents() : current;
    }

    private synchronized List<CertifiedEffect> listDueUnsentEffects() {
        return withheldEffects.listDueUnsentEffects(now);
    }

    private synchronized List<CertifiedEffect> listBlockingEffects(CurrentEvents current) {
        return withheldEffects.listBlockingEffects(current.eventsById().values(), now);
    }

    private CurrentEvents readCurrentEvents() {
        while (true) {
            now = log.readTime();
            writeIfPermitted(this::logDueDeclines);
            snapshotTime = now;
            EventReader.LogRead read = reader.readLog(now);
            // The reads may have waited for a quorum.
            now = log.readTime();
            CurrentEvents current;
            synchronized (this) {
                current = reader.applyRead(read, now);
                storeState();
                if (unmatchedOptOuts.isEmpty()) {
                    return current;
                }
            }
            if (!matchOptOuts(read.snapshot(), log.readOptIns())) {
                expireDueAcknowledgements();
                return current;
            }
        }
    }

    /** Logs the stored optOuts, and declines or expires the effects that the VEN has not confirmed in time. */
    private void logDueDeclines() {
        for (var optOut = findPendingOptOut(); optOut != null; optOut = findPendingOptOut()) {
            Event event = optOut.getKey();
            Reply reply = logOpt(
                    new Opt(event.id(), event.modificationNumber(), false),
                    event.withoutEndedEffects(optOut.getValue().get()).effects());
            if (!reply.isOk()) {
                LOGGER.error("The organization refused the optOut for eventID={}: {}", event.id(), reply);
            }
            synchronized (this) {
                pendingOptOuts.remove(event);
            }
        }
        // Only a read shows which acknowledgements can expire or have expired, and a decline is final.
        if (!reader.hasReadLog()) {
            return;
        }
        Confirmations.DueEffects due = listDueEffects();
        Map<Boolean, List<CertifiedEffect>> effectsByIsCurrent = due.toDecline().stream()
                .collect(Collectors.partitioningBy(effect -> effect.end().isAfter(now)));
        List<CertifiedEffect> currentEffects = Objects.requireNonNull(effectsByIsCurrent.get(true));
        declineEffects(currentEffects, ResponseReasons.UNCONFIRMED);
        removeConfirmations(currentEffects);
        due.toExpire().forEach(log::expireAcknowledgement);
        Objects.requireNonNull(effectsByIsCurrent.get(false)).forEach(this::declineEndedEffect);
    }

    /** The decline only corrects the record, so after a failure it stays due and the other work continues. */
    private void declineEndedEffect(CertifiedEffect effect) {
        try {
            if (log.declineEndedEffect(effect, ResponseReasons.UNCONFIRMED)) {
                LOGGER.error("Declined effect_id={}, because {}", effect.id(), ResponseReasons.UNCONFIRMED);
            }
            removeConfirmations(List.of(effect));
        } catch (ApiException e) {
            LOGGER.error("Cannot decline the ended effect_id={}, retrying: {}", effect.id(), e.getMessage());
        }
    }

    private synchronized void removeConfirmations(List<CertifiedEffect> effects) {
        confirmations.removeEffects(effects);
        storeState();
    }

    private synchronized Confirmations.DueEffects listDueEffects() {
        return confirmations.listDueEffects(now, log::canExpireAcknowledgement, log::hasExpiredAcknowledgement);
    }

    /** A new doubt can concern an effect that ends before the next check. A failure must not delay a distribution. */
    private void expireDueAcknowledgements() {
        try {
            listDueEffects().toExpire().forEach(log::expireAcknowledgement);
        } catch (ApiException e) {
            LOGGER.error("Cannot expire an acknowledgement, retrying: {}", e.getMessage());
            idleCallCount = MAX_IDLE_CALL_COUNT;
        }
    }

    /** Returns whether an unmatched optOut has become a pending one. */
    private synchronized boolean matchOptOuts(EffectSnapshot snapshot, Map<String, Opt> optIns) {
        var evidence = new VersionResolver.Evidence(
                log.getReplaySnapshot(Instant.MAX).listEffects(),
                Event.indexById(EventSchedule.computeEvents(snapshot, sentEvents.getInheritedIds(), now, Instant.MIN)),
                optIns,
                now);
        Map<Event, Supplier<Instant>> matches = unmatchedOptOuts.matchEvents(
                (opt, arrivalTime) -> {
                    VersionResolver.Contents contents = resolver.resolveVersion(opt, evidence);
                    var possible = new Event(opt.eventId(), opt.modificationNumber(), false, contents.possible());
                    confirmations.requireConfirmation(possible.withoutEndedEffects(arrivalTime), Cause.OPT_OUT);
                    return Optional.of(new Event(opt.eventId(), opt.modificationNumber(), false, contents.certain()))
                            .filter(certain -> !certain.effects().isEmpty());
                },
                now);
        matches.forEach(pendingOptOuts::putIfAbsent);
        storeState();
        return !matches.isEmpty();
    }

    private synchronized boolean hasStoredOptOut() {
        return !pendingOptOuts.isEmpty() || !unmatchedOptOuts.isEmpty();
    }

    private synchronized Map.@Nullable Entry<Event, Supplier<Instant>> findPendingOptOut() {
        return pendingOptOuts.firstEntry();
    }

    private List<Event> createDistribution(CurrentEvents current) {
        List<Event> distribution = recordDistribution(current);
        expireDueAcknowledgements();
        return distribution;
    }

    private synchronized List<Event> recordDistribution(CurrentEvents current) {
        withheldEffects.requireNoHeldEffect(snapshotTime);
        List<Event> distribution = sentEvents.recordDistribution(current, withheldEffects.hasEffect(now), now);
        lastDistributionTime = now;
        storeState();
        return distribution;
    }

    private void requireNoSentEvent(String sentProduct, String product) {
        now = log.readTime();
        for (Event sent : sentEvents.listUnendedEvents(now)) {
            if (!sent.cancelled()) {
                throw InputErrors.create("product cannot change to " + product + " until " + sent.getEnd()
                        + ", because the VEN has eventID=" + sent.id() + " of product=" + sentProduct);
            }
        }
    }

    private synchronized boolean storeState() {
        return distributionFile.writeContents(sentEvents.toFileContents(
                List.copyOf(pendingOptOuts.keySet()),
                unmatchedOptOuts.getArrivalTimes(),
                withheldEffects.getUnsentEffectIds()));
    }
}
