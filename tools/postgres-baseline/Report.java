import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** One line of JSON, with the field names of {@code troth bench}. */
final class Report {
    private static final String FORMAT = """
            {"system":"postgres","workload":"%s","batch":%b,"organizations":%d,"connections":%d,"offered":%d,\
            "offered_per_s":%.0f,"acknowledged":%d,"achieved_per_s":%.0f,"ack_p50_ms":%s,"ack_p99_ms":%s,\
            "deadline_to_effect_p50_ms":%s,"deadline_to_effect_p99_ms":%s,"refused_late":%d,"refused_capacity":%d,\
            "server_cpu_s_per_1000":%.4f,"driver_cpu_s_per_1000":%.4f,"steal_s":%.1f,"correct":%b,"violations":[%s]}""";

    private Report() {}

    /** Latencies include refusals, so overload cannot improve them. A missing reply counts until {@code nowNanos}. */
    static String formatReport(
            Options options, Workload workload, long nowNanos, CpuUsage cpu, Set<String> violations) {
        long startNanos = workload.measureStartNanos;
        long endNanos = workload.measureEndNanos;
        List<Pledge> measured = workload.pledges.stream()
                .filter(pledge -> pledge.sendNanos >= startNanos)
                .toList();
        long[] replyLatencies = measured.stream()
                .mapToLong(pledge ->
                        (pledge.status == Pledge.Status.PENDING ? nowNanos : pledge.replyNanos) - pledge.sendNanos)
                .sorted()
                .toArray();
        long[] effectLatencies = workload.rounds.stream()
                .filter(round -> round.deadlineNanos >= startNanos && round.deadlineNanos <= endNanos)
                .mapToLong(round -> (round.effectNanos == 0 ? nowNanos : round.effectNanos) - round.deadlineNanos)
                .sorted()
                .toArray();
        long lastReplyNanos =
                measured.stream().mapToLong(pledge -> pledge.replyNanos).reduce(endNanos, Math::max);
        long acknowledgedCount = countStatus(measured, Pledge.Status.ACKNOWLEDGED);
        return String.format(
                Locale.ROOT,
                FORMAT,
                options.stampede() ? "stampede" : "steady",
                options.batch(),
                options.organizationCount(),
                options.connectionCount(),
                measured.size(),
                1e9 * measured.size() / (endNanos - startNanos),
                acknowledgedCount,
                1e9 * acknowledgedCount / (lastReplyNanos - startNanos),
                getPercentileMillis(replyLatencies, 0.5),
                getPercentileMillis(replyLatencies, 0.99),
                getPercentileMillis(effectLatencies, 0.5),
                getPercentileMillis(effectLatencies, 0.99),
                countStatus(measured, Pledge.Status.LATE),
                countStatus(measured, Pledge.Status.NO_CAPACITY),
                1_000 * cpu.serverSeconds() / Math.max(1, measured.size()),
                1_000 * cpu.driverSeconds() / Math.max(1, measured.size()),
                cpu.stealSeconds(),
                violations.isEmpty(),
                violations.stream().map(name -> '"' + name + '"').collect(Collectors.joining(",")));
    }

    private static long countStatus(List<Pledge> pledges, Pledge.Status status) {
        return pledges.stream().filter(pledge -> pledge.status == status).count();
    }

    private static Double getPercentileMillis(long[] sortedNanos, double fraction) {
        return sortedNanos.length == 0
                ? null
                : Math.round(sortedNanos[(int) Math.ceil(fraction * sortedNanos.length) - 1] / 1e5) / 10.0;
    }
}
