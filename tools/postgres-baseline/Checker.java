import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Redelivers acknowledged pledges, and then compares the databases with the replies. */
final class Checker {
    private static final int REDELIVERY_COUNT = 1_000;

    private static final String INVARIANTS_SQL = """
            SELECT 'over_capacity_or_reserved_kw_mismatch' FROM capacity
              FULL JOIN (SELECT resource_id, window_id, sum(kw) AS kw FROM reservation
                         WHERE state IN ('held', 'committed') GROUP BY 1, 2) used USING (resource_id, window_id)
              WHERE kw > capacity_kw OR coalesce(kw, 0) IS DISTINCT FROM reserved_kw
            UNION SELECT 'reservation_still_held' FROM reservation WHERE state = 'held'
            UNION SELECT 'event_count_mismatch'
              WHERE (SELECT count(pledge_id) FROM event) <> (SELECT count(*) FROM reservation) + (SELECT count(*) FROM pledge)
            UNION SELECT 'quorum_standby_missing'
              WHERE (SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum') <> 2""";

    private final Workload workload;
    private final List<Pledge> acknowledged;
    private final Set<String> violations = new TreeSet<>();

    // By round id.
    private final long[] acknowledgedKw;
    private final boolean[] finalized;

    // By pledge id.
    private final boolean[] counted;
    private final boolean[] committed;

    Checker(Workload workload) {
        this.workload = workload;
        acknowledged = workload.pledges.stream()
                .filter(pledge -> pledge.status == Pledge.Status.ACKNOWLEDGED)
                .toList();
        acknowledgedKw = new long[workload.rounds.size()];
        acknowledged.forEach(pledge -> acknowledgedKw[pledge.round.id] += pledge.kw);
        finalized = new boolean[workload.rounds.size()];
        counted = new boolean[workload.pledges.size()];
        committed = new boolean[workload.pledges.size()];
    }

    /** Takes one database for each organization, by id. */
    Set<String> findViolations(List<Database> databases) throws SQLException {
        for (int id = 0; id < databases.size(); id++) {
            redeliverPledges(id, databases.get(id));
            checkDatabase(databases.get(id));
        }
        for (Pledge pledge : workload.pledges) {
            if (counted[pledge.id] != (pledge.status == Pledge.Status.ACKNOWLEDGED)) {
                violations.add("counted_differs_from_acknowledged");
            }
            if (committed[pledge.id] != (counted[pledge.id] && finalized[pledge.round.id])) {
                violations.add("effect_differs_from_outcome");
            }
        }
        return violations;
    }

    private void redeliverPledges(int organizationId, Database database) throws SQLException {
        long[] unreserved =
                database.reservePledges(selectRedelivered(pledge -> pledge.organizationId == organizationId));
        long[] unrecorded = database.recordPledges(selectRedelivered(pledge -> pledge.round.homeId == organizationId));
        if (unreserved.length + unrecorded.length > 0) {
            violations.add("redelivery_refused");
        }
    }

    private List<Pledge> selectRedelivered(Predicate<Pledge> filter) {
        return acknowledged.stream().filter(filter).limit(REDELIVERY_COUNT).toList();
    }

    private void checkDatabase(Database database) throws SQLException {
        database.executeSql("SET enable_seqscan = on; SET enable_hashjoin = on");
        database.executeSql(INVARIANTS_SQL).forEach(row -> violations.add((String) row[0]));
        for (Object[] row : database.executeSql("SELECT round_id, total_kw, finalized FROM round")) {
            int roundId = (int) row[0];
            finalized[roundId] = acknowledgedKw[roundId] >= workload.rounds.get(roundId).targetKw;
            if (!Objects.equals(row[1], acknowledgedKw[roundId]) || !Objects.equals(row[2], finalized[roundId])) {
                violations.add("outcome_mismatch");
            }
        }
        Object[] row = database.executeSql("SELECT ARRAY(SELECT pledge_id FROM pledge),"
                        + " ARRAY(SELECT pledge_id FROM reservation WHERE state = 'committed')")
                .getFirst();
        for (long pledgeId : Database.unboxIds(row[0])) {
            counted[(int) pledgeId] = true;
        }
        for (long pledgeId : Database.unboxIds(row[1])) {
            committed[(int) pledgeId] = true;
        }
    }
}
