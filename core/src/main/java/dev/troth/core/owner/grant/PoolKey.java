package dev.troth.core.owner.grant;

import dev.troth.proto.PoolChanged;

/** The rounds of one home with one deadline. The order is that of priority, and agrees with (deadline, round id). */
public record PoolKey(long deadlineMillis, String homeId) implements Comparable<PoolKey> {
    public static PoolKey of(PoolChanged event) {
        return new PoolKey(event.getDeadlineMillis(), event.getHomeId().intern());
    }

    public PoolChanged.Builder createEvent() {
        return PoolChanged.newBuilder().setHomeId(homeId).setDeadlineMillis(deadlineMillis);
    }

    @Override
    public int compareTo(PoolKey other) {
        if (deadlineMillis != other.deadlineMillis) {
            return Long.compare(deadlineMillis, other.deadlineMillis);
        }
        // In a round id, a colon follows the home's id.
        if (homeId.length() != other.homeId.length()
                && (homeId.startsWith(other.homeId) || other.homeId.startsWith(homeId))) {
            return (homeId + ":").compareTo(other.homeId + ":");
        }
        return homeId.compareTo(other.homeId);
    }
}
