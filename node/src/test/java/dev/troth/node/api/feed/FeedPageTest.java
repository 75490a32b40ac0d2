package dev.troth.node.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.ApiLimits;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.ListEffectsResponse;
import org.junit.jupiter.api.Test;

final class FeedPageTest {
    @Test
    void pageOfLargeNoticesEndsAtTheByteLimit() {
        var notice = new FeedEntry.OfNotice(
                EffectNotice.newBuilder().setDeclineReason("λ".repeat(500)).build());
        var page = new FeedPage(1, /* includesWarnings= */ false);
        for (long sequence = 0; !page.isFull(); sequence++) {
            page.add(sequence, notice);
        }

        ListEffectsResponse response = page.toResponse("");

        assertThat(response.getHasMore()).isTrue();
        assertThat(response.getSerializedSize()).isBetween(ApiLimits.MAX_PAGE_BYTES, ApiLimits.MAX_PAGE_BYTES + 65_536);
    }
}
