package dev.troth.cli.relay;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Posts the pages of an effect feed in order, and stores a page's cursor once the endpoint has accepted all of it. */
final class Relay {
    private static final int PAGE_SIZE = 1_000;
    private static final Duration POLL_WAIT = Duration.ofSeconds(10);
    private static final Duration READ_RETRY_DELAY = Duration.ofMillis(500);

    private final Function<ListEffectsRequest, ListEffectsResponse> listEffects;
    private final String resourceId;
    private final WebhookEndpoint endpoint;
    private final CursorFile cursorFile;
    private final Consumer<String> warningListener;

    /** An empty {@code resourceId} selects every resource that the token may see. */
    Relay(
            Function<ListEffectsRequest, ListEffectsResponse> listEffects,
            String resourceId,
            WebhookEndpoint endpoint,
            CursorFile cursorFile,
            Consumer<String> warningListener) {
        this.listEffects = listEffects;
        this.resourceId = resourceId;
        this.endpoint = endpoint;
        this.cursorFile = cursorFile;
        this.warningListener = warningListener;
    }

    /** Returns at the end of the feed, unless {@code follows}. */
    void postFeed(boolean follows) throws IOException, InterruptedException {
        String cursor = cursorFile.readCursor();
        ListEffectsResponse page;
        do {
            try {
                page = readPage(cursor, follows ? POLL_WAIT : Duration.ZERO, follows);
            } catch (ApiException refusal) {
                if (refusal.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_ARGUMENT || cursor.isEmpty()) {
                    throw refusal;
                }
                // This read fails too if the cursor was not the cause.
                page = readPage("", Duration.ZERO, follows);
                warningListener.accept("the cursor was refused, so the feed is posted from its start: "
                        + refusal.getError().getMessage());
                endpoint.postMessage(
                        formatMessage(
                                "effects.reset",
                                ListEffectsResponse.newBuilder()
                                        .setNextCursor(page.getNextCursor())
                                        .build()),
                        /* isDivisible= */ false);
            }
            postPage(page);
            if (!page.getNextCursor().equals(cursor)) {
                cursor = page.getNextCursor();
                cursorFile.writeCursor(cursor);
            }
        } while (follows || page.getHasMore());
    }

    private ListEffectsResponse readPage(String cursor, Duration wait, boolean retries) throws InterruptedException {
        ListEffectsRequest request = ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setLimit(PAGE_SIZE)
                .setResource(resourceId)
                .setWaitMillis(wait.toMillis())
                .build();
        for (boolean hasWarned = false; ; hasWarned = true) {
            try {
                return listEffects.apply(request);
            } catch (ApiException failure) {
                if (!retries || !failure.getError().getRetryable()) {
                    throw failure;
                } else if (!hasWarned) {
                    warningListener.accept("reading the feed failed, and is repeated: "
                            + failure.getError().getMessage());
                }
                Thread.sleep(READ_RETRY_DELAY);
            }
        }
    }

    /** Posts the halves of a page that is too large for the endpoint. */
    private void postPage(ListEffectsResponse page) throws IOException, InterruptedException {
        int entryCount = page.getEffectsCount() + page.getNoticesCount() + page.getWarningsCount();
        if (entryCount > 0 && !endpoint.postMessage(formatMessage("effects.page", page), entryCount > 1)) {
            postPage(selectEntries(page, 0, entryCount / 2).setHasMore(true).build());
            postPage(selectEntries(page, entryCount / 2, entryCount).build());
        }
    }

    private static String formatMessage(String type, ListEffectsResponse page) {
        return "{\"type\":\"" + type + "\",\"data\":" + Json.print(page) + "}";
    }

    /** The indexes count the effects, then the notices, then the warnings, which is the order that a receiver applies. */
    private static ListEffectsResponse.Builder selectEntries(ListEffectsResponse page, int startIndex, int endIndex) {
        int noticeOffset = page.getEffectsCount();
        int warningOffset = noticeOffset + page.getNoticesCount();
        return ListEffectsResponse.newBuilder()
                .setNextCursor(page.getNextCursor())
                .setHasMore(page.getHasMore())
                .addAllEffects(selectRange(page.getEffectsList(), startIndex, endIndex))
                .addAllNotices(selectRange(page.getNoticesList(), startIndex - noticeOffset, endIndex - noticeOffset))
                .addAllWarnings(
                        selectRange(page.getWarningsList(), startIndex - warningOffset, endIndex - warningOffset));
    }

    private static <T> List<T> selectRange(List<T> entries, int startIndex, int endIndex) {
        return entries.subList(Math.clamp(startIndex, 0, entries.size()), Math.clamp(endIndex, 0, entries.size()));
    }
}
