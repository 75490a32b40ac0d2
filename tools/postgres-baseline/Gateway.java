import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** Moves pledges and outcomes between the organizations' databases. Thread-safe. */
final class Gateway {
    private static final int MAX_BATCH_SIZE = 1_000;

    /** What closing a round counts toward {@link #MAX_BATCH_SIZE}. */
    private static final int CLOSING_SIZE = 40;

    /** {@code round} is null for the release of late pledges. */
    private record Settlement(Round round, boolean commit, long[] pledgeIds) {}

    private record Organization(
            List<Stage<Pledge>> reserve, Stage<Pledge> record, Stage<Round> close, Stage<Settlement> settle) {}

    private interface Handler<T> {
        void handleBatch(Database database, List<T> items) throws SQLException;
    }

    private final Options options;
    private final Workload workload;
    private final RunClock clock;
    private final List<Organization> organizations = new ArrayList<>();
    private final AtomicLong pendingItemCount = new AtomicLong();

    Gateway(Options options, Workload workload, RunClock clock) throws SQLException {
        this.options = options;
        this.workload = workload;
        this.clock = clock;
        for (int id = 0; id < options.organizationCount(); id++) {
            organizations.add(connectOrganization(id));
        }
    }

    void submitPledge(Pledge pledge) {
        List<Stage<Pledge>> partitions =
                organizations.get(pledge.organizationId).reserve();
        partitions.get(pledge.resourceId % partitions.size()).submitItem(pledge);
    }

    void closeRound(Round round) {
        organizations.get(round.homeId).close().submitItem(round);
    }

    boolean isDrained() {
        return pendingItemCount.get() == 0;
    }

    private Organization connectOrganization(int id) throws SQLException {
        boolean batch = options.batch();
        int connectionCount = options.connectionCount();
        int settleCount = batch ? 2 * connectionCount : Math.max(1, connectionCount / 2);
        // Batches are partitioned by resource, so that they share no capacity row.
        List<Stage<Pledge>> reserve = new ArrayList<>();
        for (int index = 0; index < (batch ? connectionCount : 1); index++) {
            reserve.add(new Stage<>(id, batch ? 1 : connectionCount, _ -> 1, this::reservePledges));
        }
        return new Organization(
                reserve,
                new Stage<>(id, connectionCount, _ -> 1, this::recordPledges),
                new Stage<>(id, batch ? 1 : settleCount, _ -> CLOSING_SIZE, this::closeRounds),
                new Stage<>(id, settleCount, settlement -> settlement.pledgeIds().length, this::settleReservations));
    }

    private void reservePledges(Database database, List<Pledge> pledges) throws SQLException {
        for (long id : database.reservePledges(pledges)) {
            completePledge(workload.pledges.get((int) id), Pledge.Status.NO_CAPACITY);
        }
        for (Pledge pledge : pledges) {
            if (pledge.status == Pledge.Status.PENDING) {
                organizations.get(pledge.round.homeId).record().submitItem(pledge);
            }
        }
    }

    private void recordPledges(Database database, List<Pledge> pledges) throws SQLException {
        for (long id : database.recordPledges(pledges)) {
            Pledge late = workload.pledges.get((int) id);
            completePledge(late, Pledge.Status.LATE);
            organizations.get(late.organizationId).settle().submitItem(new Settlement(null, false, new long[] {id}));
        }
        for (Pledge pledge : pledges) {
            if (pledge.status == Pledge.Status.PENDING) {
                completePledge(pledge, Pledge.Status.ACKNOWLEDGED);
            }
        }
    }

    private void closeRounds(Database database, List<Round> rounds) throws SQLException {
        for (Object[] row :
                database.executeSql("SELECT * FROM close_rounds(?)", Database.mapInts(rounds, round -> round.id))) {
            Round round = workload.rounds.get((int) row[0]);
            long[] ids = Database.unboxIds(row[3]);
            // A large round settles on several connections.
            for (int offset = 0; offset < ids.length; offset += MAX_BATCH_SIZE) {
                round.pendingSettlementCount.incrementAndGet();
                long[] batchIds = Arrays.copyOfRange(ids, offset, Math.min(ids.length, offset + MAX_BATCH_SIZE));
                organizations.get((int) row[2]).settle().submitItem(new Settlement(round, (boolean) row[1], batchIds));
            }
        }
        rounds.forEach(this::completeSettlement);
    }

    private void settleReservations(Database database, List<Settlement> settlements) throws SQLException {
        database.executeSql(
                "SELECT settle_reservations(?, ?)", selectIds(settlements, true), selectIds(settlements, false));
        settlements.forEach(settlement -> completeSettlement(settlement.round()));
    }

    private static long[] selectIds(List<Settlement> settlements, boolean commit) {
        return settlements.stream()
                .filter(settlement -> settlement.commit() == commit)
                .flatMapToLong(settlement -> LongStream.of(settlement.pledgeIds()))
                .toArray();
    }

    private void completePledge(Pledge pledge, Pledge.Status status) {
        pledge.status = status;
        pledge.replyNanos = clock.getNanos();
    }

    private void completeSettlement(Round round) {
        if (round != null && round.pendingSettlementCount.decrementAndGet() == 0) {
            round.effectNanos = clock.getNanos();
        }
    }

    /** A queue that {@code workerCount} connections serve. With batches, a worker takes what is queued once an interval. */
    private final class Stage<T> {
        private final BlockingQueue<T> queue = new LinkedBlockingQueue<>();
        private final ToIntFunction<T> getSize;
        private final Handler<T> handler;

        Stage(int organizationId, int workerCount, ToIntFunction<T> getSize, Handler<T> handler) throws SQLException {
            this.getSize = getSize;
            this.handler = handler;
            for (int index = 0; index < workerCount; index++) {
                Database database = new Database(organizationId);
                Thread.ofPlatform().daemon().start(() -> runWorker(database));
            }
        }

        void submitItem(T item) {
            pendingItemCount.incrementAndGet();
            queue.add(item);
        }

        private void runWorker(Database database) {
            try {
                while (true) {
                    runBatch(database);
                }
            } catch (SQLException | InterruptedException | RuntimeException exception) {
                exception.printStackTrace();
                Runtime.getRuntime().halt(1);
            }
        }

        private void runBatch(Database database) throws SQLException, InterruptedException {
            List<T> items = new ArrayList<>(List.of(queue.take()));
            long nextBatchNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(options.batchIntervalMillis());
            int size = getSize.applyAsInt(items.getFirst());
            for (T item; options.batch() && size < MAX_BATCH_SIZE && (item = queue.poll()) != null; ) {
                items.add(item);
                size += getSize.applyAsInt(item);
            }
            handler.handleBatch(database, items);
            pendingItemCount.addAndGet(-items.size());
            if (options.batch() && size < MAX_BATCH_SIZE) {
                LockSupport.parkNanos(nextBatchNanos - System.nanoTime());
            }
        }
    }
}
