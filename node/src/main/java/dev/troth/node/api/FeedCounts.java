package dev.troth.node.api;

import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.NoticeReason;
import java.util.HashMap;
import java.util.Map;

/**
 * What the blocks that this process has executed added to the effect feed.
 *
 * @param lastLateEffectMillis the time of the last block with a late effect, or 0
 * @param notices has an entry for each reason that has occurred
 * @param roundNotices those that this organization sent as a round's home, which reach its feed only if it has pledged
 */
public record FeedCounts(
        long effectCount,
        long lateEffectCount,
        long lastLateEffectMillis,
        Map<NoticeReason, NoticeCount> notices,
        NoticeCount roundNotices) {
    public static final FeedCounts NONE = new FeedCounts(0, 0, 0, Map.of(), new NoticeCount(0, 0));

    /** {@code lastMillis} is the time of the last block with such a notice, or 0. */
    public record NoticeCount(long count, long lastMillis) {}

    public NoticeCount getNoticeCount(NoticeReason reason) {
        return notices.getOrDefault(reason, new NoticeCount(0, 0));
    }

    FeedCounts addBlock(BlockOutput output, long roundNoticeCount) {
        if (output.effects().isEmpty() && output.notices().isEmpty() && roundNoticeCount == 0) {
            return this;
        }
        long lateCount = output.effects().stream().filter(IssuedEffect::late).count();
        Map<NoticeReason, NoticeCount> noticeCounts = new HashMap<>(notices);
        for (EffectNotice notice : output.notices()) {
            noticeCounts.merge(
                    notice.getReason(),
                    new NoticeCount(1, output.timeMillis()),
                    (earlier, later) -> new NoticeCount(earlier.count() + 1, later.lastMillis()));
        }
        return new FeedCounts(
                effectCount + output.effects().size(),
                lateEffectCount + lateCount,
                lateCount > 0 ? output.timeMillis() : lastLateEffectMillis,
                noticeCounts,
                roundNoticeCount == 0
                        ? roundNotices
                        : new NoticeCount(roundNotices.count() + roundNoticeCount, output.timeMillis()));
    }
}
