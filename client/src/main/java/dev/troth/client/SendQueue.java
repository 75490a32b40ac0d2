package dev.troth.client;

import dev.troth.protocol.CongestionWindow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A stream's unsent pledges, served round-robin by home. A replica stops reading a stream that has too many pledges
 * without a result, so each home may use only three quarters of the capacity that the others leave, and its {@link
 * CongestionWindow}. Not thread-safe.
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
        final CongestionWindow window = new CongestionWindow();
        int inFlightCount;

        Deque<PendingPledge> orderPledges(long nowNanos) {
            boolean isOverdue =
                    nowNanos - pledges.getFirst().submittedAtNanos >= CongestionWindow.MAX_ORDERED_WAIT_NANOS;
            return isOverdue && inFlightCount + pledges.size() > window.getLimit() ? pledges.reversed() : pledges;
        }
    }

    private final Map<String, Home> homesById = new HashMap<>();
    private final ArrayDeque<Home> nonEmptyHomes = new ArrayDeque<>();
    private int size;
    private int inFlightCount;
    private long nowNanos = System.nanoTime();

    void setTime(long nanos) {
        nowNanos = nanos;
    }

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
            boolean hasShare = home.inFlightCount < 3 * (freeCount - RESERVED_COUNT)
                    || home.inFlightCount * RESERVE_DIVISOR < freeCount;
            if (hasShare && home.inFlightCount < home.window.getLimit()) {
                return home.orderPledges(nowNanos).getFirst();
            }
            nonEmptyHomes.addLast(nonEmptyHomes.removeFirst());
        }
        return null;
    }

    /** Removes the pledge that {@link #findSendable} returned, and counts it until {@link #recordResult}. */
    void markSent() {
        Home home = nonEmptyHomes.removeFirst();
        home.orderPledges(nowNanos).removeFirst().sentAtNanos = nowNanos;
        home.inFlightCount++;
        inFlightCount++;
        size--;
        if (!home.pledges.isEmpty()) {
            nonEmptyHomes.addLast(home);
        }
    }

    /** Call it before {@link #recordResult}, if the result is the home's answer. */
    void recordAnswer(PendingPledge pledge, long answerNanos) {
        Home home = getHome(pledge.homeId);
        home.window.recordAnswers(1, home.inFlightCount, pledge.sentAtNanos, answerNanos);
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
        homesById
                .values()
                .removeIf(home -> home.pledges.isEmpty() && home.inFlightCount == 0 && home.window.isIdle(nowNanos));
    }

    void forEach(Consumer<PendingPledge> action) {
        nonEmptyHomes.forEach(home -> home.pledges.forEach(action));
    }

    private Home getHome(String homeId) {
        return homesById.computeIfAbsent(homeId, ignored -> new Home());
    }
}
