package dev.troth.core.escrow;

import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.MonitoredCohortRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rounds that share a timer of {@link HomeMonitor}, which has the id of the first. They have one home, start and end.
 * A cohort takes further rounds until its timer first fires, or until the next checkpoint.
 */
final class MonitoredCohorts {
    /** Bounds the work of marking a cohort, in the unit of the monitor's work bound, which a block can exceed by this. */
    private static final long MAX_WORK = 500;
    /** A reference, and a round id of the maximum length. */
    private static final long BYTES_PER_ROUND = 176;

    private record Key(String homeId, long startMillis, long endMillis) {}

    private static final class OpenCohort {
        final String timerId;
        final List<String> otherIds = new ArrayList<>(0);
        long work;

        OpenCohort(String timerId) {
            this.timerId = timerId;
        }
    }

    private final Map<Key, OpenCohort> openCohorts = new HashMap<>();
    /** It omits the cohorts of one round. */
    private final Map<String, List<String>> otherIdsByTimer = new HashMap<>();
    /** For each cohort that has changed since the last checkpoint, whether that checkpoint lacks its row. */
    private final Map<String, Boolean> changes = new LinkedHashMap<>();

    private long otherCount;

    MonitoredCohorts(StateReader store) {
        Table.MONITORED_COHORT.scanRows(store, MonitoredCohortRow.parser(), row -> {
            otherIdsByTimer.put(row.getFirstRoundId(), List.copyOf(row.getOtherRoundIdsList()));
            otherCount += row.getOtherRoundIdsCount();
        });
    }

    /** Returns false if the round starts a cohort, and so needs a timer. Marking the round costs {@code work}. */
    boolean tryJoin(Participation round, long startMillis, long work) {
        Key key = new Key(round.getHomeId(), startMillis, round.getWindow().getEndMillis());
        OpenCohort cohort = openCohorts.get(key);
        boolean joins = cohort != null && cohort.work + work <= MAX_WORK;
        if (cohort == null || !joins) {
            cohort = new OpenCohort(round.getId());
            openCohorts.put(key, cohort);
        } else {
            if (cohort.otherIds.isEmpty()) {
                otherIdsByTimer.put(cohort.timerId, cohort.otherIds);
                changes.put(cohort.timerId, true);
            }
            cohort.otherIds.add(round.getId());
            otherCount++;
        }
        cohort.work += work;
        return joins;
    }

    /** Returns the ids of the rounds that share {@code timerId}, apart from that one. No further round joins them. */
    List<String> closeCohort(String homeId, String timerId, long startMillis, long endMillis) {
        openCohorts.computeIfPresent(
                new Key(homeId, startMillis, endMillis), (_, cohort) -> cohort.timerId.equals(timerId) ? null : cohort);
        return otherIdsByTimer.getOrDefault(timerId, List.of());
    }

    /** Requires a closed cohort. */
    void removeCohort(String timerId) {
        List<String> otherIds = otherIdsByTimer.remove(timerId);
        if (otherIds != null) {
            otherCount -= otherIds.size();
            changes.putIfAbsent(timerId, false);
        }
    }

    long getChargedBytes() {
        return BYTES_PER_ROUND * otherCount;
    }

    void captureChanges(List<RowSource> sources) {
        openCohorts.clear();
        changes.forEach((timerId, isNewKey) -> {
            List<String> otherIds = otherIdsByTimer.get(timerId);
            sources.add(output -> output.accept((otherIds == null
                            ? Table.MONITORED_COHORT.encodeDeletion(timerId)
                            : Table.MONITORED_COHORT.encodeRow(
                                    MonitoredCohortRow.newBuilder()
                                            .setFirstRoundId(timerId)
                                            .addAllOtherRoundIds(otherIds)
                                            .build(),
                                    timerId))
                    .withNewKey(isNewKey)));
        });
        changes.clear();
    }
}
