import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The open-loop load generator. See README.md. */
public final class Driver {
    private static final long DRAIN_TIMEOUT_NANOS = 10 * RunClock.SECOND;

    private final Options options;
    private final Workload workload;
    private final RunClock clock = new RunClock();
    private final List<Database> databases = new ArrayList<>();

    private Driver(Options options) {
        this.options = options;
        workload = new Workload(options);
    }

    public static void main(String[] arguments) throws IOException, SQLException, InterruptedException {
        Options options;
        try {
            options = Options.parseArguments(arguments);
        } catch (IllegalArgumentException exception) {
            System.err.println(exception.getMessage());
            System.exit(2);
            return;
        }
        System.exit(new Driver(options).runBenchmark() ? 0 : 1);
    }

    /** Prints the report, and returns whether the check passed. */
    private boolean runBenchmark() throws IOException, SQLException, InterruptedException {
        for (int id = 0; id < options.organizationCount(); id++) {
            databases.add(createDatabase(id));
        }
        Gateway gateway = new Gateway(options, workload, clock);
        System.gc();
        openRounds();

        CompletableFuture<CpuUsage> startUsage = CompletableFuture.supplyAsync(() -> {
            clock.sleepUntil(workload.measureStartNanos - (options.stampede() ? RunClock.SECOND / 5 : 0));
            return CpuUsage.readUsage();
        });
        Thread deadlineTimer = Thread.ofPlatform().start(() -> {
            for (Round round : workload.rounds) {
                clock.sleepUntil(round.deadlineNanos);
                gateway.closeRound(round);
            }
        });
        for (Pledge pledge : workload.pledges) {
            clock.sleepUntil(pledge.sendNanos);
            gateway.submitPledge(pledge);
        }
        // Closing the round is part of a stampede's cost, and happens after the measured time.
        CpuUsage sentUsage = options.stampede() ? null : CpuUsage.readUsage();
        deadlineTimer.join();
        while (!gateway.isDrained() && clock.getNanos() < workload.measureEndNanos + DRAIN_TIMEOUT_NANOS) {
            Thread.sleep(5);
        }
        CpuUsage usage = (options.stampede() ? CpuUsage.readUsage() : sentUsage).subtractUsage(startUsage.join());

        Set<String> violations =
                gateway.isDrained() ? new Checker(workload).findViolations(databases) : Set.of("drain_timeout");
        System.out.println(Report.formatReport(options, workload, clock.getNanos(), usage, violations));
        return violations.isEmpty();
    }

    /** Capacity equals the offered kW of each window. In the steady workload, every tenth resource has 70% of that. */
    private Database createDatabase(int organizationId) throws IOException, SQLException {
        Database database = new Database(organizationId);
        database.executeSql(Files.readString(Path.of(System.getProperty("schema"))));
        List<Map.Entry<Integer, Long>> demand = List.copyOf(workload.pledges.stream()
                .filter(pledge -> pledge.organizationId == organizationId)
                .collect(Collectors.groupingBy(
                        pledge -> pledge.round.windowId * Workload.RESOURCE_COUNT + pledge.resourceId,
                        Collectors.summingLong(pledge -> pledge.kw)))
                .entrySet());
        database.executeSql(
                "INSERT INTO capacity SELECT *, 0 FROM unnest(?, ?, ?) ORDER BY 2, 1",
                Database.mapInts(demand, entry -> entry.getKey() % Workload.RESOURCE_COUNT),
                Database.mapInts(demand, entry -> entry.getKey() / Workload.RESOURCE_COUNT),
                Database.mapLongs(
                        demand,
                        entry -> !options.stampede() && entry.getKey() % 10 == 9
                                ? entry.getValue() * 7 / 10
                                : entry.getValue()));
        return database;
    }

    /** Deadlines are absolute, so this also sets the clock. */
    private void openRounds() throws SQLException {
        long setupMillis = 500 + 25L * options.organizationCount() + workload.rounds.size() / 100;
        long startMillis = System.currentTimeMillis() + setupMillis;
        clock.setStart(startMillis);
        Map<Integer, List<Round>> roundsByHome =
                workload.rounds.stream().collect(Collectors.groupingBy(round -> round.homeId));
        for (Map.Entry<Integer, List<Round>> home : roundsByHome.entrySet()) {
            List<Round> rounds = home.getValue();
            databases
                    .get(home.getKey())
                    .executeSql(
                            "INSERT INTO round SELECT id, 'epoch'::timestamptz + micros * interval '1 microsecond', kw"
                                    + " FROM unnest(?, ?, ?) r(id, micros, kw)",
                            Database.mapInts(rounds, round -> round.id),
                            Database.mapLongs(rounds, round -> startMillis * 1_000 + round.deadlineNanos / 1_000),
                            Database.mapLongs(rounds, round -> round.targetKw));
        }
    }
}
