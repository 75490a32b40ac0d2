package dev.troth.node.replica.admin;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.proto.RulesTraffic;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds the lowest {@code pledge_memory_gib} among the members. Each has checked its own against its heap, so all can hold
 * that value. Runs on the propose executor.
 */
public final class MemorySettingPoller {
    private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);
    /** Counted from the request, so that a delayed report cannot speak for a replica that has restarted since. */
    static final Duration REPORT_LIFETIME = Duration.ofSeconds(2);

    private final String replicaId;
    private final int ownGib;
    private final GroupLinks links;
    private final LongSupplier monotonicNanos;
    private final Supplier<Collection<String>> memberIds;
    private final Map<String, RulesTraffic> reports = new HashMap<>();
    private long nextRequestNanos;

    public MemorySettingPoller(
            String replicaId,
            int configuredGib,
            GroupLinks links,
            LongSupplier monotonicNanos,
            Supplier<Collection<String>> memberIds) {
        this.replicaId = replicaId;
        this.links = links;
        this.monotonicNanos = monotonicNanos;
        this.memberIds = memberIds;
        ownGib = Math.max(1, configuredGib);
        nextRequestNanos = monotonicNanos.getAsLong();
    }

    /** The leader calls this regularly, with the rules of its last block. With the default setting, it sends nothing. */
    public void pollMembers(Rules rules) {
        if (ownGib == 1 || !rules.has(Feature.PLEDGE_MEMORY_SETTING)) {
            return;
        }
        long nowNanos = monotonicNanos.getAsLong();
        if (nowNanos - nextRequestNanos >= 0) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL.toNanos();
            links.broadcast(GroupChannel.RULES, createTraffic(nowNanos).build().toByteString());
        }
    }

    /** Returns the next block's {@code pledge_memory_gib}, which is 0 while a member's value is unknown. */
    public int selectGib() {
        int gib = ownGib;
        boolean isComplete = true;
        if (gib > 1) {
            for (String memberId : memberIds.get()) {
                int memberGib = memberId.equals(replicaId) ? ownGib : findReportedGib(memberId);
                isComplete &= memberGib > 0;
                gib = memberGib > 0 ? Math.min(gib, memberGib) : gib;
            }
        }
        return isComplete || gib == 1 ? gib : 0;
    }

    public void onTraffic(String senderId, RulesTraffic traffic) {
        if (traffic.getConfirmed()) {
            reports.put(senderId, traffic);
        } else {
            links.send(
                    senderId,
                    GroupChannel.RULES,
                    createTraffic(traffic.getRequestNanos())
                            .setConfirmed(true)
                            .build()
                            .toByteString());
        }
    }

    private RulesTraffic.Builder createTraffic(long requestNanos) {
        return RulesTraffic.newBuilder().setRequestNanos(requestNanos).setPledgeMemoryGib(ownGib);
    }

    private int findReportedGib(String memberId) {
        RulesTraffic report = reports.getOrDefault(memberId, RulesTraffic.getDefaultInstance());
        long ageNanos = monotonicNanos.getAsLong() - report.getRequestNanos();
        return ageNanos >= 0 && ageNanos <= REPORT_LIFETIME.toNanos() ? report.getPledgeMemoryGib() : 0;
    }
}
