package dev.troth.client;

import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundUpdate;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A reader of an organization's durable feed of rounds' openings and outcomes. An update has no receipt, so act on
 * effects and not on outcomes. Not thread-safe.
 */
public final class RoundFeed {
    private final TrothClient client;
    private final ListRoundUpdatesRequest.Builder request;

    /** {@code request} has the filters and, in {@code after}, the start. Without one, the open rounds come first. */
    public RoundFeed(TrothClient client, ListRoundUpdatesRequest request) {
        this.client = client;
        this.request = request.toBuilder();
    }

    /**
     * Waits up to {@code wait} for an update, and passes one page to {@code listener} on this thread. If the request or
     * the listener throws, the cursor stays before that page.
     *
     * @return whether more updates may be ready
     */
    public boolean poll(Duration wait, Consumer<RoundUpdate> listener) {
        // Each replica resolves these starts to its own present, so a long poll that fails over would skip updates.
        if (!hasPosition()) {
            ListRoundUpdatesResponse page = readPage(Duration.ZERO, listener);
            if (page.getUpdatesCount() > 0 || page.getHasMore() || wait.isZero()) {
                return page.getHasMore();
            }
        }
        return readPage(wait, listener).getHasMore();
    }

    private ListRoundUpdatesResponse readPage(Duration wait, Consumer<RoundUpdate> listener) {
        ListRoundUpdatesResponse page = TrothClient.await(
                client.listRoundUpdates(request.setWaitMillis(wait.toMillis()).build()));
        page.getUpdatesList().forEach(listener);
        request.setAfter(page.getNextCursor());
        return page;
    }

    /** Returns false while the cursor is empty or {@code now}, which a later request would resolve to a later position. */
    public boolean hasPosition() {
        return !getCursor().isEmpty() && !getCursor().equals("now");
    }

    /** Returns the position after the last page that was handled. It is valid at every replica of the organization. */
    public String getCursor() {
        return request.getAfter();
    }
}
