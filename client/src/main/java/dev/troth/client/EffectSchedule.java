package dev.troth.client;

import static java.lang.System.Logger.Level.ERROR;

import dev.troth.client.ScheduleState.Entry;
import dev.troth.client.ScheduleState.Phase;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.RecoveryCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drives a device from the stored schedule and the clock. It sends no request. Python's {@code _schedule.py} is the same.
 * This object's monitor guards the state and its entries. No thread holds it during a request or a write.
 * An edit of one entry takes constant time. {@link #applyEdits} must follow each series of them, before any request.
 */
final class EffectSchedule {
    /** As the end of a DECLINING entry: no time makes the decline obsolete. */
    static final long NO_END_MILLIS = Long.MAX_VALUE;

    static final String CONDITION_LOST_REASON = "the pledge's condition no longer holds";

    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    /** The wall clock can step, so the timers are checked at least this often. */
    private static final long TIMER_INTERVAL_MILLIS = 1_000;
    /** A stored effect may have been cancelled, so after a restart its start waits this long for the organization. */
    private static final long VERIFICATION_TIMEOUT_MILLIS = 5_000;
    /** Exceeds the wait of a long poll by the time of a failover. */
    private static final long FEED_TIMEOUT_MILLIS = 15_000;

    private static final int MAX_START_ATTEMPTS = 3;
    /** The server's limit, in UTF-16 code units. */
    private static final int MAX_REASON_LENGTH = 1_024;

    /** Unwinds the reader after {@link EffectRunner#run} has ended. */
    static final class RunEnded extends Error {
        private static final long serialVersionUID = 1L;
    }

    private final RunnerHost host;
    private final EffectRunner.Device device;
    private final ScheduleState state;
    private final long createdMillis;
    /** Guards {@link #storedText}, and is acquired before this object's monitor. */
    private final Object fileLock = new Object();

    private String storedText = "";
    private long lastPageMillis;
    private boolean isResumed;
    private volatile boolean isClosed;
    private @Nullable RuntimeException readerFailure;
    private @Nullable RuntimeException callbackFailure;

    EffectSchedule(RunnerHost host, String resourceId, String instance, EffectRunner.Device device) {
        this.host = host;
        this.device = device;
        state = new ScheduleState(instance);
        try {
            storedText = host.readFile();
        } catch (IOException e) {
            LOGGER.log(ERROR, "reading the feed from its start: cannot read cursorFile: " + e);
        }
        state.parseText(storedText, resourceId);
        if (state.cursor.isEmpty()) {
            // No cursor shows whether a site recovery has lost the cause of these declines. A cause that remains
            // recurs.
            state.entries.values().removeIf(entry -> entry.phase == Phase.DECLINING && !hasDeviceFailed(entry));
        }
        for (Entry entry : state.entries.values()) {
            // The file may be outdated, and the device may have run since. This run would not stop it before its end.
            if (entry.phase == Phase.ACKNOWLEDGING && entry.endMillis <= host.getWallMillis() + FEED_TIMEOUT_MILLIS) {
                entry.phase = Phase.PENDING;
            }
        }
        createdMillis = host.getMonotonicMillis();
        lastPageMillis = createdMillis;
    }

    /** Returns the milliseconds until the next call is due. Stops precede starts. */
    synchronized long runTimers() {
        runStops();
        long monotonicMillis = host.getMonotonicMillis();
        boolean isUnreachable = readerFailure != null || monotonicMillis - lastPageMillis >= FEED_TIMEOUT_MILLIS;
        // Nothing else stops an effect whose entry is lost. In a pair, the partner may be delivering it.
        if (isUnreachable && !isResumed && state.instance.isEmpty()) {
            isResumed = invokeCallback(
                    device::onResume,
                    listLiveEntries().stream()
                            .filter(entry -> entry.phase != Phase.ACKNOWLEDGING)
                            .map(Entry::getId)
                            .collect(Collectors.toSet()));
        }
        boolean hasUnsavedChange = false;
        boolean hasNewDecline = false;
        for (Entry entry : listLiveEntries()) {
            if (isUnreachable && !entry.isWarned) {
                entry.isWarned = true;
                hasUnsavedChange |= state.warnedIds.add(entry.getId());
                invokeCallback(device::onWarning, createWarning(entry, /* isUnreachable= */ true));
            }
            if (isStartDue(entry, monotonicMillis)) {
                startEffect(entry, monotonicMillis);
                hasNewDecline |= !entry.isStarted && entry.startAttemptCount >= MAX_START_ATTEMPTS;
            }
        }
        if (hasNewDecline) {
            runStops();
        }
        // The reader may be blocked in a request, and no timer may wait for the disk.
        if (hasUnsavedChange || hasNewDecline) {
            host.runInBackground(this::saveStateUnlessClosed);
        }
        long nowMillis = host.getWallMillis();
        long delayMillis = TIMER_INTERVAL_MILLIS;
        for (Entry entry : listLiveEntries()) {
            long dueMillis = entry.getStartMillis() > nowMillis
                    ? Math.min(entry.getStartMillis(), entry.endMillis)
                    : entry.endMillis;
            delayMillis = Math.min(delayMillis, isStartDue(entry, monotonicMillis) ? 0 : dueMillis - nowMillis);
        }
        return Math.max(1, delayMillis);
    }

    /** Returns the failure that ends the run, once no timer remains, and no decline that can be sent. */
    synchronized @Nullable RuntimeException findFinalFailure() {
        if (!listLiveEntries().isEmpty() || !state.stopIds.isEmpty()) {
            return null;
        }
        if (readerFailure != null) {
            return readerFailure;
        }
        boolean isDeclining = state.entries.values().stream().anyMatch(entry -> entry.phase == Phase.DECLINING);
        return isDeclining ? null : callbackFailure;
    }

    private boolean isStartDue(Entry entry, long monotonicMillis) {
        long nowMillis = host.getWallMillis();
        return entry.phase == Phase.SCHEDULED
                && !entry.isStarted
                && entry.getStartMillis() <= nowMillis
                && nowMillis < entry.endMillis
                && monotonicMillis >= entry.nextStartMillis
                && (entry.isVerified || monotonicMillis - createdMillis >= VERIFICATION_TIMEOUT_MILLIS);
    }

    private void startEffect(Entry entry, long monotonicMillis) {
        announceEffect(entry);
        state.stopIds.remove(entry.getId());
        entry.startAttemptCount++;
        entry.nextStartMillis = monotonicMillis + TIMER_INTERVAL_MILLIS;
        entry.isStarted = invokeCallback(device::onStart, entry.effect);
        if (!entry.isStarted && entry.startAttemptCount >= MAX_START_ATTEMPTS) {
            rejectEffect(entry.effect, "the device did not start", NO_END_MILLIS);
        }
    }

    private void announceEffect(Entry entry) {
        if (!entry.isAnnounced) {
            entry.isAnnounced = true;
            invokeCallback(device::onScheduled, entry.effect);
        }
    }

    private void runStops() {
        long nowMillis = host.getWallMillis();
        for (Entry entry : listLiveEntries()) {
            if (entry.endMillis <= nowMillis) {
                endEntry(entry);
            }
        }
        state.stopIds.removeIf(effectId -> invokeCallback(device::onStop, effectId));
    }

    private void endEntry(Entry entry) {
        boolean isAcknowledging = entry.phase == Phase.ACKNOWLEDGING;
        Phase phase = isAcknowledging || entry.phase == Phase.UNCLAIMED ? Phase.MISSED : Phase.ENDED;
        var endedEntry = new Entry(entry.effect, phase, entry.endMillis, "");
        endedEntry.isVerified = entry.isVerified || isAcknowledging;
        stopAndReplace(endedEntry);
    }

    private void stopAndReplace(Entry entry) {
        state.entries.put(entry.getId(), entry);
        state.stopIds.add(entry.getId());
    }

    /** Returns the runner's own warning, or the one that replaces it. */
    private EffectWarning createWarning(Entry entry, boolean isUnreachable) {
        EffectWarning warning = state.warnings.getOrDefault(
                entry.getId(),
                EffectWarning.newBuilder()
                        .setEffectId(entry.getId())
                        .setRoundId(entry.effect.getRoundId())
                        .setResource(entry.effect.getResource())
                        .setKw(entry.effect.getKw())
                        .setWindow(entry.effect.getWindow())
                        .setReason(WarningReason.WARNING_REASON_CLEARED)
                        .build());
        return isUnreachable
                ? warning.toBuilder()
                        .setReason(WarningReason.WARNING_REASON_HOME_UNREACHABLE)
                        .clearAssuredKw()
                        .clearUnconfirmedOrganizations()
                        .addUnconfirmedOrganizations(Identifiers.getOrganizationId(entry.getId()))
                        .build()
                : warning;
    }

    private List<Entry> listLiveEntries() {
        return state.entries.values().stream().filter(Entry::isLive).toList();
    }

    synchronized List<Entry> listEntries() {
        return List.copyOf(state.entries.values());
    }

    /** Marks each live entry for verification. Returns whether {@code onResume} has returned. */
    synchronized boolean resumeEffects(List<Effect> activeEffects, boolean isCursorRefused) {
        runStops();
        if (isCursorRefused) {
            discardFeedState(activeEffects);
        }
        Set<String> activeIds = activeEffects.stream().map(Effect::getId).collect(Collectors.toSet());
        for (Entry entry : listLiveEntries()) {
            entry.isVerified = false;
            // One replica's list does not cancel an effect. Its pledge decides whether it starts again.
            if (!activeIds.contains(entry.getId())) {
                Phase phase = entry.phase == Phase.ACKNOWLEDGING ? entry.phase : Phase.PENDING;
                stopAndReplace(new Entry(entry.effect, phase, entry.endMillis, ""));
            }
        }
        isResumed = invokeCallback(device::onResume, activeIds);
        if (!state.cursor.isEmpty() && !isCursorRefused) {
            // A file of release 0.4.0 has a cursor, but neither the effects nor the warnings that precede it.
            activeIds.stream()
                    .filter(effectId -> !state.entries.containsKey(effectId) && !state.warnings.containsKey(effectId))
                    .forEach(state.unreadIds::add);
        }
        activeEffects.forEach(effect -> addEffect(effect, Phase.PENDING));
        applyEdits();
        return isResumed;
    }

    /** A site recovery may have lost any effect, notice or warning. The replay of the feed restores the others. */
    private void discardFeedState(List<Effect> activeEffects) {
        Map<String, Long> endMillisById = new HashMap<>();
        for (Effect effect : activeEffects) {
            long standDownMillis = effect.getStandDownAtMillis();
            endMillisById.put(
                    effect.getId(),
                    standDownMillis > 0 ? standDownMillis : effect.getWindow().getEndMillis());
        }
        for (Entry entry : listEntries()) {
            Long endMillis = endMillisById.get(entry.getId());
            if (entry.isLive() && endMillis != null) {
                entry.endMillis = endMillis;
            } else if (hasDeviceFailed(entry)) {
                entry.nextRequestMillis = 0;
            } else if (entry.phase != Phase.MISSED || endMillis != null) {
                state.entries.remove(entry.getId());
                if (entry.isLive()) {
                    state.stopIds.add(entry.getId());
                }
            }
        }
        state.warnedIds.addAll(state.warnings.keySet());
        state.warnings.clear();
        state.unreadIds.clear();
    }

    /** Returns whether the device has refused, or failed to start, an effect that has begun. No recovery reverses that. */
    private boolean hasDeviceFailed(Entry entry) {
        return entry.endMillis == NO_END_MILLIS && entry.getStartMillis() <= host.getWallMillis();
    }

    /** Applies all of a page before any timer runs. Returns the warnings that replace the runner's own. */
    synchronized List<EffectWarning> applyPage(ListEffectsResponse page) {
        long nowMillis = host.getWallMillis();
        for (Effect effect : page.getEffectsList()) {
            // onResume has covered an ended effect, and a replay of the history must not reach the device.
            addEffect(effect, effect.getWindow().getEndMillis() <= nowMillis ? Phase.ENDED : Phase.PENDING);
        }
        page.getNoticesList().forEach(this::applyNotice);
        for (EffectWarning warning : page.getWarningsList()) {
            state.warnings.put(warning.getEffectId(), warning);
            state.warnedIds.remove(warning.getEffectId());
            state.unreadIds.remove(warning.getEffectId());
        }
        for (Entry entry : listLiveEntries()) {
            EffectWarning warning = state.warnings.get(entry.getId());
            if (warning != null && warning.getStandDownAtMillis() > 0) {
                entry.endMillis = Math.min(entry.endMillis, warning.getStandDownAtMillis());
            }
        }
        state.warnings
                .values()
                .removeIf(warning -> !state.entries.containsKey(warning.getEffectId())
                        && warning.getWindow().getEndMillis() <= nowMillis);
        readerFailure = null;
        applyEdits();
        // A new notice follows the remaining pages, so only the last one shows that it would arrive.
        if (page.getHasMore()) {
            return List.of();
        }
        lastPageMillis = host.getMonotonicMillis();
        List<EffectWarning> restoredWarnings = new ArrayList<>();
        for (Entry entry : listLiveEntries()) {
            entry.isWarned = false;
            if (state.warnedIds.contains(entry.getId()) && !state.unreadIds.contains(entry.getId())) {
                restoredWarnings.add(createWarning(entry, /* isUnreachable= */ false));
            }
        }
        state.unreadIds.retainAll(state.entries.keySet());
        state.warnedIds.retainAll(state.unreadIds);
        return restoredWarnings;
    }

    /** Returns whether the runner's own warning of an effect awaits the feed's last one, which may precede the cursor. */
    synchronized boolean needsEarlierWarnings() {
        return !Collections.disjoint(state.warnedIds, state.unreadIds);
    }

    /** Takes the pages of a second read of the feed from its start. */
    synchronized void applyEarlierWarnings(ListEffectsResponse page) {
        page.getWarningsList().stream()
                .filter(warning -> state.unreadIds.contains(warning.getEffectId()))
                .forEach(warning -> state.warnings.put(warning.getEffectId(), warning));
        if (!page.getHasMore()) {
            state.unreadIds.clear();
        }
    }

    private void applyNotice(EffectNotice notice) {
        if (notice.getReason() == NoticeReason.NOTICE_REASON_TARGET_LOST) {
            return;
        }
        state.entries.remove(notice.getEffectId());
        state.stopIds.add(notice.getEffectId());
        if (notice.getReason() == NoticeReason.NOTICE_REASON_CONDITION_LOST && notice.getIssued()) {
            Effect effect = Effect.newBuilder()
                    .setId(notice.getEffectId())
                    .setResource(notice.getResource())
                    .setWindow(notice.getWindow())
                    .build();
            stopAndReplace(
                    new Entry(effect, Phase.DECLINING, notice.getWindow().getEndMillis(), CONDITION_LOST_REASON));
        }
    }

    /** A round that is decided again after a site recovery can issue another effect with the same id. */
    private void addEffect(Effect effect, Phase phase) {
        var entry = new Entry(effect, phase, effect.getWindow().getEndMillis(), "");
        Entry stored = state.entries.putIfAbsent(effect.getId(), entry);
        // The decline for a notice has no terms.
        if (stored != null
                && (stored.phase != Phase.DECLINING || stored.endMillis == NO_END_MILLIS)
                && !listTerms(stored.effect).equals(listTerms(effect))) {
            stopAndReplace(entry);
        }
    }

    private static List<Object> listTerms(Effect effect) {
        return List.of(
                effect.getRoundId(), effect.getResource(), effect.getKw(), effect.getPricePerMwh(), effect.getWindow());
    }

    /** Returns false once a timer or an edit has replaced or removed the entry. */
    synchronized boolean hasEntry(Entry entry) {
        return entry.equals(state.entries.get(entry.getId()));
    }

    /** Returns whether the entry is still in the schedule. */
    synchronized boolean limitEnd(Entry entry, long endMillis) {
        entry.endMillis = Math.min(entry.endMillis, endMillis);
        boolean isCurrent = hasEntry(entry);
        if (isCurrent && entry.endMillis <= host.getWallMillis()) {
            endEntry(entry);
            return false;
        }
        return isCurrent;
    }

    /** Has no effect if a timer has replaced the entry during the request. */
    synchronized void setPhase(Entry entry, Phase phase) {
        if (hasEntry(entry)) {
            entry.phase = phase;
            entry.isVerified = phase != Phase.PENDING && phase != Phase.ACKNOWLEDGING;
            entry.nextRequestMillis = 0;
            if (phase == Phase.UNCLAIMED || phase == Phase.SCHEDULED) {
                announceEffect(entry);
            }
        }
    }

    synchronized void removeEntry(Entry entry) {
        if (state.entries.remove(entry.getId(), entry)) {
            if (entry.isLive()) {
                state.stopIds.add(entry.getId());
            }
        }
    }

    /** Stops the effect, and queues its decline. */
    synchronized void rejectEffect(Effect effect, String reason, long endMillis) {
        int length = Math.min(reason.length(), MAX_REASON_LENGTH);
        if (length > 0 && Character.isHighSurrogate(reason.charAt(length - 1))) {
            length--;
        }
        stopAndReplace(new Entry(effect, Phase.DECLINING, endMillis, reason.substring(0, length)));
    }

    /** Runs the stops that the edits have caused, and wakes the timers. */
    synchronized void applyEdits() {
        runStops();
        notifyAll();
    }

    synchronized void recordReaderFailure(RuntimeException failure) {
        readerFailure = failure;
        notifyAll();
    }

    /** Returns whether the callback has returned. */
    <T> boolean invokeCallback(Consumer<T> callback, T argument) {
        requireOpen();
        try {
            callback.accept(argument);
            return true;
        } catch (Throwable e) {
            // An Error too: a callback that cannot start a thread throws OutOfMemoryError.
            LOGGER.log(ERROR, "a callback of the device failed for " + argument, e);
            synchronized (this) {
                if (callbackFailure == null) {
                    callbackFailure = e instanceof RuntimeException failure ? failure : new IllegalStateException(e);
                }
            }
            return false;
        }
    }

    void requireOpen() {
        if (isClosed) {
            throw new RunEnded();
        }
    }

    synchronized String getCursor() {
        return state.cursor;
    }

    synchronized void setCursor(String cursor) {
        if (RecoveryCursor.parse(cursor).recoveryCount()
                != RecoveryCursor.parse(state.cursor).recoveryCount()) {
            state.recoveryMillis = host.getWallMillis();
        }
        state.cursor = cursor;
    }

    /** Returns whether the effect may have started under an acknowledgement that a site recovery has lost. */
    synchronized boolean mayHaveLostAcknowledgement(Entry entry) {
        return entry.getStartMillis() <= state.recoveryMillis;
    }

    void saveState() {
        synchronized (fileLock) {
            requireOpen();
            writeState();
        }
    }

    private void saveStateUnlessClosed() {
        synchronized (fileLock) {
            if (!isClosed) {
                writeState();
            }
        }
    }

    /** No callback, request or write begins after this returns. */
    void close() {
        synchronized (fileLock) {
            isClosed = true;
            // An interrupt would fail the sync.
            boolean isInterrupted = Thread.interrupted();
            writeState();
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void writeState() {
        String text;
        synchronized (this) {
            text = state.formatText();
        }
        if (text.equals(storedText)) {
            return;
        }
        try {
            host.writeFile(text);
            storedText = text;
        } catch (IOException e) {
            LOGGER.log(ERROR, "cannot write cursorFile, so a restart needs the organization: " + e);
            try {
                // An outdated schedule could start a cancelled effect.
                host.deleteFile();
                storedText = "";
            } catch (IOException ignored) {
                // The next write tries again.
            }
        }
    }
}
