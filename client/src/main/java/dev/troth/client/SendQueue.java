package dev.troth.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A stream's unsent pledges, served round-robin by home. A replica stops reading a stream that has too many pledges
 * without a result, so each home may use only three quarters of the capacity that the others leave. Not thread-safe.
 */
final class SendQueue {
    /** The replica's limit for one stream. */
    static final int MAX_IN_FLIGHT_COUNT = 16_384;

    /** Without a reserve, each paused home would divide the free capacity by 4, and 8 would exhaust it. */
    private static final int RESERVED_COUNT = 1024;
    /** A home gets this fraction of the free reserve, which therefore lasts for over 200 paused homes. */
    private static final int RESERVE_DIVISOR = 64;

    private static final class Home {
        final ArrayDeque<PendingPledge> pledges = new ArrayDeque<>();
        int inFlightCount;
    }

    private final Map<String, Home> homesById = new HashMap<>();
    private final ArrayDeque<Home> nonEmptyHomes = new ArrayDeque<>();
    private int size;
    private int inFlightCount;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void addFirst(PendingPledge pledge) {
        prepareInsertion(pledge).addFirst(pledge);
    }

    void addLast(PendingPledge pledge) {
        prepareInsertion(pledge).addLast(pledge);
    }

    private ArrayDeque<PendingPledge> prepareInsertion(PendingPledge pledge) {
        Home home = getHome(pledge.homeId);
        if (home.pledges.isEmpty()) {
            nonEmptyHomes.addLast(home);
        }
        size++;
        return home.pledges;
    }

    /** Returns the next pledge of a home that is below its limit, or null. */
    @Nullable
    PendingPledge findSendable() {
        for (int index = 0; index < nonEmptyHomes.size(); index++) {
            Home home = nonEmptyHomes.getFirst();
            int freeCount = MAX_IN_FLIGHT_COUNT - inFlightCount;
            if (home.inFlightCount < 3 * (freeCount - RESERVED_COUNT)
                    || home.inFlightCount * RESERVE_DIVISOR < freeCount) {
                return home.pledges.getFirst();
            }
            nonEmptyHomes.addLast(nonEmptyHomes.removeFirst());
        }
        return null;
    }

    /** Removes the pledge that {@link #findSendable} returned, and counts it until {@link #recordResult}. */
    void markSent() {
        Home home = nonEmptyHomes.removeFirst();
        home.pledges.removeFirst();
        home.inFlightCount++;
        inFlightCount++;
        size--;
        if (!home.pledges.isEmpty()) {
            nonEmptyHomes.addLast(home);
        }
    }

    void recordResult(String homeId) {
        getHome(homeId).inFlightCount--;
        inFlightCount--;
    }

    void resetInFlightCounts() {
        homesById.values().forEach(home -> home.inFlightCount = 0);
        inFlightCount = 0;
    }

    /** Removes each home's leading pledges that match {@code filter}, and passes them to {@code consumer}. */
    void removeWhile(Predicate<PendingPledge> filter, Consumer<PendingPledge> consumer) {
        for (Home home : nonEmptyHomes) {
            while (!home.pledges.isEmpty() && filter.test(home.pledges.getFirst())) {
                size--;
                consumer.accept(home.pledges.removeFirst());
            }
        }
        nonEmptyHomes.removeIf(home -> home.pledges.isEmpty());
        homesById.values().removeIf(home -> home.pledges.isEmpty() && home.inFlightCount == 0);
    }

    void forEach(Consumer<PendingPledge> action) {
        nonEmptyHomes.forEach(home -> home.pledges.forEach(action));
    }

    private Home getHome(String homeId) {
        return homesById.computeIfAbsent(homeId, ignored -> new Home());
    }
}
