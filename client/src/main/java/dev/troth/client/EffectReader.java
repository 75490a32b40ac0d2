package dev.troth.client;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import dev.troth.client.ScheduleState.Entry;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.RecoveryCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads the feed into an {@link EffectRunner}'s schedule, and has its due requests sent. Python's {@code _reader.py} is the same. */
final class EffectReader {
    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    /** A fleet reads the largest pages, because each page causes a write of the whole schedule. */
    private static final int FLEET_PAGE_SIZE = 10_000;
    /** A notice can follow many pages of effects, so a fleet reads on for this long before it sends their requests. */
    private static final long MAX_FLEET_READ_MILLIS = 5_000;

    /** The blocking forms of a {@link TrothClient}'s methods. */
    record Api(
            Supplier<ReplicaStatus> getStatus,
            Function<ListEffectsRequest, ListEffectsResponse> listEffects,
            Function<List<GetPledgeRequest>, List<BatchResult<Pledge>>> getPledges,
            Function<List<RespondToEffectRequest>, List<BatchResult<EffectResponseResult>>> respondToEffects) {}

    private final Api api;
    private final RunnerHost host;
    private final EffectSchedule schedule;
    private final String resourceId;
    private final EffectRequests requests;
    private final EffectRunner.Device device;

    private EffectFeed feed;
    /** Reads the feed from its start, for the warnings that precede the stored cursor. */
    private EffectFeed earlierFeed;

    /** The number of site recoveries that precede the last list of active effects. */
    private long recoveryCount;

    private boolean isResumed;
    private boolean isCursorRefused;
    private boolean hasPage;
    /** The last page did not reach the feed's end. */
    private boolean hasMore;

    EffectReader(
            Api api,
            RunnerHost host,
            EffectSchedule schedule,
            String resourceId,
            String instance,
            EffectRunner.Device device) {
        this.api = api;
        this.host = host;
        this.schedule = schedule;
        this.resourceId = resourceId;
        requests = new EffectRequests(api, host, schedule, instance, device);
        this.device = device;
        feed = openFeed(schedule.getCursor());
        earlierFeed = openFeed("");
    }

    private EffectFeed openFeed(String cursor) {
        return new EffectFeed(api.listEffects(), resourceId, cursor, resourceId.isEmpty() ? FLEET_PAGE_SIZE : 0);
    }

    /** Handles the entries that are due, and reads one page, or several for a fleet. */
    void runStep() {
        try {
            if (!isResumed) {
                resumeEffects();
            }
            requests.sendDueRequests(feed, hasMore);
            if (hasPage && schedule.needsEarlierWarnings()) {
                readEarlierPage();
            }
            long deadlineMillis = host.getMonotonicMillis() + (resourceId.isEmpty() ? MAX_FLEET_READ_MILLIS : 0);
            do {
                readPage();
            } while (hasMore && isResumed && host.getMonotonicMillis() < deadlineMillis);
        } catch (RuntimeException e) {
            schedule.requireOpen();
            hasPage = false;
            if (EffectRequests.isRetryable(e)) {
                LOGGER.log(WARNING, "retrying: " + e.getMessage());
            } else {
                LOGGER.log(ERROR, "cannot read the feed; the run ends when its schedule is empty: " + e);
                schedule.recordReaderFailure(e);
            }
            host.sleep(EffectRequests.getRetryIntervalMillis(e));
        }
    }

    private void resumeEffects() {
        requests.resetRulesVersion();
        List<Effect> effects = new ArrayList<>();
        var request = ListEffectsRequest.newBuilder().setResource(resourceId).setActive(true);
        ListEffectsResponse page;
        do {
            schedule.requireOpen();
            page = api.listEffects().apply(request.build());
            effects.addAll(page.getEffectsList());
            request.setAfter(page.getNextCursor());
        } while (page.getHasMore());
        recoveryCount = RecoveryCursor.parse(page.getNextCursor()).recoveryCount();
        earlierFeed = openFeed("");
        isResumed = schedule.resumeEffects(effects, isCursorRefused);
        isCursorRefused = false;
        schedule.saveState();
    }

    /** One page a step, so that a long history delays no notice and no request. */
    private void readEarlierPage() {
        schedule.requireOpen();
        hasPage = false;
        ListEffectsResponse page = earlierFeed.pollPage(Duration.ZERO);
        schedule.applyEarlierWarnings(page);
        earlierFeed.advancePast(page);
    }

    private void readPage() {
        // After a failure, a long poll would delay the evidence that the feed is readable.
        long waitMillis = hasPage && !hasMore ? requests.computeWaitMillis(feed) : 0;
        schedule.requireOpen();
        ListEffectsResponse page;
        try {
            page = feed.pollPage(Duration.ofMillis(waitMillis));
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_ARGUMENT
                    || feed.getCursor().isEmpty()) {
                throw e;
            }
            restartFeed(e.getError().getMessage());
            return;
        }
        // An empty cursor is never refused.
        if (RecoveryCursor.parse(page.getNextCursor()).recoveryCount() != recoveryCount) {
            restartFeed("a site recovery has followed the list of active effects");
            return;
        }
        hasPage = true;
        hasMore = page.getHasMore();
        Map<String, Long> liveEnds = listLiveEnds();
        List<EffectWarning> restoredWarnings = schedule.applyPage(page);
        page.getNoticesList().forEach(notice -> schedule.invokeCallback(device::onNotice, notice));
        page.getWarningsList().forEach(warning -> schedule.invokeCallback(device::onWarning, warning));
        restoredWarnings.forEach(warning -> schedule.invokeCallback(device::onWarning, warning));
        feed.advancePast(page);
        schedule.setCursor(feed.getCursor());
        // The file grows with each page of a long history, which a restart can read again.
        if (!hasMore || !listLiveEnds().equals(liveEnds)) {
            schedule.saveState();
        }
    }

    /** The cursor is foreign, or precedes a site recovery, which may have lost acknowledgements too. */
    private void restartFeed(String cause) {
        LOGGER.log(WARNING, "reading the feed from its start: " + cause);
        feed = openFeed("");
        isResumed = false;
        isCursorRefused = true;
    }

    private Map<String, Long> listLiveEnds() {
        return schedule.listEntries().stream()
                .filter(Entry::isLive)
                .collect(Collectors.toMap(Entry::getId, entry -> entry.endMillis));
    }
}
