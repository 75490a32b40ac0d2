import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Cumulative user plus system time of all primaries and standbys and of this process, and the hypervisor's steal time. */
record CpuUsage(double serverSeconds, double driverSeconds, double stealSeconds) {
    private static final double TICKS_PER_SECOND = 100;
    private static final int STEAL_COLUMN = 8;

    /** Followed by stime, cutime and cstime. */
    private static final int UTIME_COLUMN = 13;

    static CpuUsage readUsage() {
        double serverSeconds = Stream.of(System.getProperty("serverIds").split(" "))
                .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow())
                .flatMap(server -> Stream.concat(Stream.of(server), server.children()))
                .mapToDouble(CpuUsage::readProcessSeconds)
                .sum();
        return new CpuUsage(
                serverSeconds, readProcessSeconds(ProcessHandle.current()), sumSeconds("/proc/stat", STEAL_COLUMN, 1));
    }

    CpuUsage subtractUsage(CpuUsage earlier) {
        return new CpuUsage(
                serverSeconds - earlier.serverSeconds,
                driverSeconds - earlier.driverSeconds,
                stealSeconds - earlier.stealSeconds);
    }

    private static double readProcessSeconds(ProcessHandle process) {
        return sumSeconds("/proc/" + process.pid() + "/stat", UTIME_COLUMN, 4);
    }

    /** Returns 0 for a process that has exited. */
    private static double sumSeconds(String path, int firstColumn, int columnCount) {
        try {
            return Stream.of(Files.readString(Path.of(path)).split("\\s+"))
                            .skip(firstColumn)
                            .limit(columnCount)
                            .mapToLong(Long::parseLong)
                            .sum()
                    / TICKS_PER_SECOND;
        } catch (IOException _) {
            return 0;
        }
    }
}
