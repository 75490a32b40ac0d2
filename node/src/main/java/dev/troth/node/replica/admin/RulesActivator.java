package dev.troth.node.replica.admin;

import dev.troth.core.rules.Rules;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.proto.RulesTraffic;
import dev.troth.protocol.Mutation;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when a leader may propose the next rules version: every member must have just confirmed that it allows that
 * version. A member that is down, or whose release or {@code max_rules_version} is older, does not answer. Runs on the
 * propose executor.
 */
public final class RulesActivator {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(250);

    /** Counted from the request, so that a delayed answer cannot speak for a replica that was downgraded since. */
    static final Duration CONFIRMATION_LIFETIME = Duration.ofSeconds(1);

    private final String replicaId;
    private final Rules maxRules;
    private final GroupLinks links;
    private final LongSupplier monotonicNanos;
    private final Supplier<Collection<String>> memberIds;
    private final Map<String, RulesTraffic> confirmations = new HashMap<>();
    private long nextRequestNanos;

    /** {@code memberIds} supplies every replica that executes the log: the key set, and former members that still vote. */
    public RulesActivator(
            String replicaId,
            Rules maxRules,
            GroupLinks links,
            LongSupplier monotonicNanos,
            Supplier<Collection<String>> memberIds) {
        this.replicaId = replicaId;
        this.maxRules = maxRules;
        this.links = links;
        this.monotonicNanos = monotonicNanos;
        this.memberIds = memberIds;
        this.nextRequestNanos = monotonicNanos.getAsLong();
    }

    /** Returns the rules for a block that follows one of {@code current}. The leader calls this regularly. */
    public Rules selectRules(Rules current) {
        Rules next = current.findNext();
        if (next == null || !maxRules.includes(next)) {
            return current;
        }
        long nowNanos = monotonicNanos.getAsLong();
        if (Mutation.ACTIVATION_BY_ANY_MEMBER.isActive()
                && memberIds.get().stream().anyMatch(id -> hasConfirmed(id, next, nowNanos))) {
            return next;
        }
        if (memberIds.get().stream().allMatch(id -> id.equals(replicaId) || hasConfirmed(id, next, nowNanos))) {
            return next;
        }
        if (nowNanos - nextRequestNanos >= 0) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL.toNanos();
            links.broadcast(
                    GroupChannel.RULES,
                    RulesTraffic.newBuilder()
                            .setRulesVersion(next.getVersion())
                            .setRequestNanos(nowNanos)
                            .build()
                            .toByteString());
        }
        return current;
    }

    public void onTraffic(String senderId, RulesTraffic traffic) {
        if (traffic.getConfirmed()) {
            confirmations.put(senderId, traffic);
            return;
        }
        Rules requested = Rules.find(traffic.getRulesVersion());
        if (requested != null && maxRules.includes(requested)) {
            links.send(
                    senderId,
                    GroupChannel.RULES,
                    traffic.toBuilder().setConfirmed(true).build().toByteString());
        }
    }

    private boolean hasConfirmed(String memberId, Rules rules, long nowNanos) {
        RulesTraffic confirmation = confirmations.get(memberId);
        if (confirmation == null || confirmation.getRulesVersion() != rules.getVersion()) {
            return false;
        }
        // The age is negative only if an earlier process of this replica, with another clock, sent the request.
        long ageNanos = nowNanos - confirmation.getRequestNanos();
        return ageNanos >= 0 && ageNanos <= CONFIRMATION_LIFETIME.toNanos();
    }
}
