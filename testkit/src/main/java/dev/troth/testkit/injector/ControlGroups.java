package dev.troth.testkit.injector;

import dev.troth.testkit.fault.MachineFault;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Throttles the process {@code $PID} in a control group of its own. */
final class ControlGroups {
    private static final boolean IS_VERSION_2 = Files.exists(Path.of("/sys/fs/cgroup/cgroup.controllers"));

    /** The kernel throttles whole disks, so a partition is resolved to its parent. */
    private static final String DISK_NUMBER =
            "$(cd -P /sys/dev/block/$(stat --format=%Hd:%Ld \"$DATA_DIRECTORY\"); [ ! -e partition ] || cd ..; cat dev)";

    private ControlGroups() {}

    static Shell.Change throttleCpu() {
        long quotaMicros = TimeUnit.MICROSECONDS.convert(MachineFault.STARVED_CPU_QUOTA);
        long periodMicros = TimeUnit.MICROSECONDS.convert(MachineFault.STARVED_CPU_PERIOD);
        return enterGroup(
                "cpu",
                IS_VERSION_2
                        ? "echo " + quotaMicros + " " + periodMicros + " >cpu.max"
                        : "echo " + periodMicros + " >cpu.cfs_period_us; echo " + quotaMicros + " >cpu.cfs_quota_us");
    }

    static Shell.Change throttleDisk() {
        int limit = MachineFault.SLOW_DISK_WRITES_PER_SECOND;
        return IS_VERSION_2
                ? enterGroup("io", "echo " + DISK_NUMBER + " wiops=" + limit + " >io.max")
                : enterGroup("blkio", "echo " + DISK_NUMBER + " " + limit + " >blkio.throttle.write_iops_device");
    }

    /** In version 2, a group that has processes cannot give a controller to a child, so the new group is a sibling. */
    private static Shell.Change enterGroup(String controller, String limitScript) {
        String locateGroups = IS_VERSION_2 ? """
                origin=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/$PID/cgroup)
                parent=${origin%%/*}
                echo +%s >"$parent/cgroup.subtree_control"
                """.formatted(controller) : """
                origin=/sys/fs/cgroup/%1$s$(sed -nE 's/^[0-9]+:%1$s(,[^:]*)?://p' /proc/$PID/cgroup)
                parent=$origin
                """.formatted(controller);
        return new Shell.Change(locateGroups + """
                group=$parent/troth-fault-$PID
                mkdir "$group"
                (cd "$group"; %s)
                echo $PID >"$group/cgroup.procs"
                """.formatted(limitScript), """
                [ ! -d /proc/$PID ] || echo $PID >"$origin/cgroup.procs"
                rmdir "$group"
                """);
    }
}
