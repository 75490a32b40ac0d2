package dev.troth.node.api;

import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.WarningReason;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the blocks that this process has executed added to the effect feed.
 *
 * @param lastLateEffectMillis the time of the last block with a late effect, or 0
 */
public record FeedCounts(
        long effectCount,
        long lateEffectCount,
        long lastLateEffectMillis,
        Reports<NoticeReason> notices,
        Reports<WarningReason> warnings) {
    public static final FeedCounts NONE =
            new FeedCounts(0, 0, 0, new Reports<>(Map.of(), Count.ZERO), new Reports<>(Map.of(), Count.ZERO));

    /** {@code lastMillis} is the time of the last block that raised {@code count}, or 0. */
    public record Count(long count, long lastMillis) {
        static final Count ZERO = new Count(0, 0);

        Count add(Count later) {
            return later.count == 0 ? this : new Count(count + later.count, later.lastMillis);
        }
    }

    /**
     * The notices or the warnings.
     *
     * @param byReason has an entry for each reason that has occurred in the feed
     * @param sentAsHome those that this organization sent as a round's home, which reach its feed only if it has pledged
     */
    public record Reports<R>(Map<R, Count> byReason, Count sentAsHome) {
        public Count getCount(R reason) {
            return byReason.getOrDefault(reason, Count.ZERO);
        }

        Reports<R> addBlock(Stream<R> reasons, long sentCount, long timeMillis) {
            Map<R, Count> counts = new HashMap<>(byReason);
            reasons.forEach(reason -> counts.merge(reason, new Count(1, timeMillis), Count::add));
            return new Reports<>(counts, sentAsHome.add(new Count(sentCount, timeMillis)));
        }
    }

    FeedCounts addBlock(BlockOutput output) {
        long lateCount = output.effects().stream().filter(IssuedEffect::late).count();
        return new FeedCounts(
                effectCount + output.effects().size(),
                lateEffectCount + lateCount,
                lateCount > 0 ? output.timeMillis() : lastLateEffectMillis,
                notices.addBlock(
                        output.notices().stream().map(EffectNotice::getReason),
                        output.roundChanges().homeNoticeCount(),
                        output.timeMillis()),
                warnings.addBlock(
                        output.warnings().stream()
                                .map(warning -> warning.shared().getReason()),
                        output.roundChanges().homeWarningCount(),
                        output.timeMillis()));
    }
}
