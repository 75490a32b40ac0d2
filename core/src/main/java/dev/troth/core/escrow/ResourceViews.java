package dev.troth.core.escrow;

import dev.troth.core.validation.Limits;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.Resource;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers queries about resources. */
public final class ResourceViews {
    /** Bounds the intervals and the holders of one view, and with them its time on the fold thread. */
    private static final int MAX_ENTRY_COUNT = 1_000;
    /** An interval may visit every window that has a shared pledge, so with many of those a view has fewer intervals. */
    private static final int MAX_VISIT_COUNT = 500_000;

    /** Increments of the amounts at one instant, or their running sums. */
    private static final class Amounts {
        long capacityKw;
        long committedKw;
        long firmKw;
        long lockedKw;

        void add(Amounts other) {
            capacityKw += other.capacityKw;
            committedKw += other.committedKw;
            firmKw += other.firmKw;
            lockedKw += other.lockedKw;
        }
    }

    private ResourceViews() {}

    public static boolean hasResource(Resources resources, String resourceId) {
        return resources.find(resourceId) != null;
    }

    public static @Nullable Resource describeResource(Resources resources, String resourceId, long nowMillis) {
        ResourceActor resource = resources.find(resourceId);
        if (resource == null) {
            return null;
        }
        return summarize(resource)
                .addAllEscrow(listIntervals(resource, nowMillis))
                .addAllHolders(listHolders(resource.getHoldings(), nowMillis))
                .addAllEnergyBalances(resource.getHoldings().getCapacity().listEnergyBalances(nowMillis))
                .build();
    }

    /** Lists resources in id order. The cursor is the name of the last one listed. */
    public static ListResourcesResponse listResources(Resources resources, String afterId, int limit) {
        return listPage(resources, resources.getSorted().navigableKeySet(), afterId, limit);
    }

    public static ListResourcesResponse listResourcesOfAgent(
            Resources resources, String subject, String afterId, int limit) {
        return listPage(resources, resources.getIdsOfAgent(subject), afterId, limit);
    }

    private static ListResourcesResponse listPage(
            Resources resources, NavigableSet<String> resourceIds, String afterId, int limit) {
        ListResourcesResponse.Builder page = ListResourcesResponse.newBuilder();
        String cursor = Identifiers.getName(afterId);
        for (String resourceId : resourceIds.tailSet(afterId, false)) {
            if (page.getResourcesCount() >= limit) {
                return page.setNextCursor(cursor).build();
            }
            page.addResources(summarize(Objects.requireNonNull(resources.find(resourceId))));
            cursor = Identifiers.getName(resourceId);
        }
        return page.build();
    }

    public static NavigableSet<String> getResourceIdsOfAgent(Resources resources, String subject) {
        return resources.getIdsOfAgent(subject);
    }

    private static Resource.Builder summarize(ResourceActor resource) {
        return Resource.newBuilder()
                .setId(resource.getId())
                .setTerms(resource.getTerms())
                .setVersion(resource.getVersion());
    }

    /** Returns consecutive intervals, from the first to the last step or holding, without those that have ended. */
    private static List<EscrowInterval> listIntervals(ResourceActor resource, long nowMillis) {
        Holdings holdings = resource.getHoldings();
        int claimedWindowCount = Math.max(1, holdings.getClaims().getWindows().size());
        int maxIntervalCount = Math.clamp(MAX_VISIT_COUNT / claimedWindowCount, 1, MAX_ENTRY_COUNT);
        Window span = Windows.create(0, findHorizonMillis(resource, nowMillis, maxIntervalCount));
        NavigableMap<Long, Amounts> increments = collectIncrements(resource, span);
        List<EscrowInterval> intervals = new ArrayList<>();
        Amounts amounts = new Amounts();
        amounts.capacityKw = resource.getTerms().getCapacityKw();
        for (Map.Entry<Long, Amounts> step : increments.entrySet()) {
            amounts.add(step.getValue());
            Long endMillis = increments.higherKey(step.getKey());
            if (endMillis == null || intervals.size() == maxIntervalCount) {
                break;
            }
            if (endMillis > nowMillis) {
                Window window = Windows.create(step.getKey(), endMillis);
                long sharedKw = holdings.getClaims()
                        .streamOverlapping(window)
                        .mapToLong(WindowClaims::getLargestKw)
                        .max()
                        .orElse(0);
                intervals.add(EscrowInterval.newBuilder()
                        .setWindow(window)
                        .setCapacityKw(amounts.capacityKw)
                        .setCommittedKw(amounts.committedKw)
                        .setFirmKw(amounts.firmKw)
                        .setLockedKw(amounts.lockedKw)
                        .setSharedKw(sharedKw)
                        .setFreeKw(Math.max(0, Admission.getFirmLimitKw(holdings, window, Limits.MAX_CAPACITY_KW)))
                        .build());
            }
        }
        return intervals;
    }

    /** Returns a time by which the first {@code intervalCount} intervals after {@code nowMillis} have ended. */
    private static long findHorizonMillis(ResourceActor resource, long nowMillis, int intervalCount) {
        Holdings holdings = resource.getHoldings();
        return Stream.of(
                        resource.getTerms().getScheduleList().stream().map(CapacityStep::getWindow),
                        holdings.getReservations().stream().map(Reservation::getWindow),
                        holdings.getClaims().getWindows().stream().map(WindowClaims::getWindow))
                .map(windows -> windows.mapToLong(Window::getEndMillis)
                        .filter(endMillis -> endMillis > nowMillis)
                        .distinct()
                        .limit(intervalCount)
                        .summaryStatistics())
                .filter(ends -> ends.getCount() == intervalCount)
                .mapToLong(LongSummaryStatistics::getMax)
                .min()
                .orElse(Limits.MAX_TIME_MILLIS);
    }

    /** Returns the increments of the steps and holdings that overlap {@code span}. */
    private static NavigableMap<Long, Amounts> collectIncrements(ResourceActor resource, Window span) {
        NavigableMap<Long, Amounts> increments = new TreeMap<>();
        for (CapacityStep step : resource.getTerms().getScheduleList()) {
            if (Windows.overlap(step.getWindow(), span)) {
                long differenceKw = step.getCapacityKw() - resource.getTerms().getCapacityKw();
                addAtBounds(increments, step.getWindow(), (amounts, sign) -> amounts.capacityKw += sign * differenceKw);
            }
        }
        Holdings holdings = resource.getHoldings();
        for (Reservation reservation : holdings.streamReservations(span).toList()) {
            addAtBounds(increments, reservation.window, (amounts, sign) -> {
                amounts.committedKw += sign * reservation.committedKw;
                amounts.firmKw += sign * reservation.firmKw;
            });
        }
        for (WindowClaims claimed : holdings.getClaims().streamOverlapping(span).toList()) {
            addAtBounds(
                    increments, claimed.getWindow(), (amounts, sign) -> amounts.lockedKw += sign * claimed.lockedKw);
        }
        return increments;
    }

    private static void addAtBounds(
            Map<Long, Amounts> increments, Window window, BiConsumer<Amounts, Integer> addition) {
        addition.accept(increments.computeIfAbsent(window.getStartMillis(), _ -> new Amounts()), 1);
        addition.accept(increments.computeIfAbsent(window.getEndMillis(), _ -> new Amounts()), -1);
    }

    private static List<EscrowHolder> listHolders(Holdings holdings, long nowMillis) {
        // Stream.concat buffers a whole inner stream of a flatMap, so each operand needs its own limit.
        Stream<EscrowHolder> live = Stream.concat(
                        holdings.getReservations().stream()
                                .flatMap(Reservation::streamPledges)
                                .limit(MAX_ENTRY_COUNT),
                        holdings.getClaims().getWindows().stream()
                                .flatMap(claimed -> claimed.listLargestFirst().stream())
                                .flatMap(SharedClaim::streamPledges)
                                .limit(MAX_ENTRY_COUNT))
                .map(ResourceViews::describeHolder);
        Stream<EscrowHolder> committed = holdings.getReservations().stream()
                .filter(reservation -> reservation.window.getEndMillis() > nowMillis)
                .flatMap(reservation -> describeCommitments(reservation).stream());
        return Stream.concat(live, committed).limit(MAX_ENTRY_COUNT).toList();
    }

    private static EscrowHolder describeHolder(OwnPledge pledge) {

        return EscrowHolder.newBuilder()
                .setRoundId(pledge.getRound().getId())
                .setPledgeId(pledge.getId())
                .setKw(pledge.getHeldKw())
                .setWindow(pledge.getWindow())
                .setEscrow(pledge.getEscrow())
                .setLocked(pledge.isLocked())
                .build();
    }

    /** Returns one holder per named round, and one without a round id for all the others. */
    private static List<EscrowHolder> describeCommitments(Reservation reservation) {
        List<EscrowHolder> holders = new ArrayList<>();
        EscrowHolder.Builder holder =
                EscrowHolder.newBuilder().setWindow(reservation.window).setCommitted(true);
        long unnamedKw = reservation.committedKw;
        for (Reservation.NamedRound round : reservation.getNamedRounds()) {
            holders.add(holder.setRoundId(round.roundId()).setKw(round.kw()).build());
            unnamedKw -= round.kw();
        }
        if (unnamedKw > 0) {
            holders.add(holder.clearRoundId().setKw(unnamedKw).build());
        }
        return holders;
    }
}
