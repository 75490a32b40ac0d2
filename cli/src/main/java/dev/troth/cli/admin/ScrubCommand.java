package dev.troth.cli.admin;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Table;
import dev.troth.client.TrothClient;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth replica scrub}: the condition for giving up a replica's disk. */
@Command(
        name = "scrub",
        description = "Make each member read its whole archive and repair it. The exit status is 0 only if each"
                + " is ready and holds every block. It gives up after --timeout without progress.")
final class ScrubCommand extends ClientCommand {
    @Option(names = "--except", paramLabel = "REPLICA", description = "The member whose disk is about to be given up.")
    @Nullable
    Reference excluded;

    @Override
    protected @Nullable Reference getSubject() {
        return excluded;
    }

    @Override
    protected int execute(TrothClient client) {
        long startNanos = System.nanoTime();
        try (var group = new ReplicaGroup(connection, client, getOrganizationId())) {
            ReplicaGroup.View view = group.fetchConfirmedView();
            List<Member> members = new ArrayList<>(view.keySet().getMembersList());
            if (excluded != null) {
                members.remove(view.getMember(resolveOwnName(excluded)));
            }
            long requiredHeight = view.statuses().values().stream()
                    .mapToLong(ReplicaStatus::getCertifiedHeight)
                    .max()
                    .orElseThrow();
            List<ReplicaStatus> statuses = List.of();
            long progressNanos = System.nanoTime();
            while (true) {
                List<Long> previousProgress = measureProgress(statuses, requiredHeight);
                statuses = group.scrubArchives(members, Duration.ofNanos(System.nanoTime() - startNanos));
                if (!measureProgress(statuses, requiredHeight).equals(previousProgress)) {
                    progressNanos = System.nanoTime();
                }
                boolean complete = statuses.stream()
                        .allMatch(status -> describeWait(status, requiredHeight).isEmpty());
                if (complete
                        || System.nanoTime() - progressNanos
                                >= connection.getTimeout().toNanos()) {
                    printStatuses(statuses, requiredHeight);
                    return complete ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
                }
                LockSupport.parkNanos(ReplicaGroup.POLL_INTERVAL.toNanos());
            }
        }
    }

    /** Returns numbers that change as long as a replica reads, repairs or fetches a required block. */
    private static List<Long> measureProgress(List<ReplicaStatus> statuses, long requiredHeight) {
        return statuses.stream()
                .map(ReplicaStatus::getArchive)
                .map(archive -> archive.getScrubbedHeight()
                        + archive.getScrubbedStoreBytes()
                        + archive.getScrubbedStateBytes()
                        + Math.min(archive.getDurableHeight(), requiredHeight)
                        - archive.getDamagedBlockCount())
                .toList();
    }

    /** Returns an empty string if the replica has an intact copy of every block up to {@code requiredHeight}. */
    private static String describeWait(ReplicaStatus status, long requiredHeight) {
        ArchiveStatus archive = status.getArchive();
        if (!status.getReady()) {
            return status.getWaitReason();
        } else if (!archive.getStoreError().isEmpty()) {
            return archive.getStoreError();
        } else if (archive.getDamagedBlockCount() > 0) {
            return "its archive has damaged blocks";
        } else if (!archive.getScrubComplete()) {
            return "it is still reading its archive";
        }
        return archive.getDurableHeight() < requiredHeight ? "its archive ends before height=" + requiredHeight : "";
    }

    private void printStatuses(List<ReplicaStatus> statuses, long requiredHeight) {
        if (json) {
            statuses.forEach(status -> getOut().println(Json.print(status)));
            return;
        }
        var table = new Table("REPLICA", "INTACT", "READ TO HEIGHT", "DETAIL");
        for (ReplicaStatus status : statuses) {
            String wait = describeWait(status, requiredHeight);
            table.addRow(
                    status.getOrganizationId() + ":" + status.getReplicaId(),
                    wait.isEmpty() ? "yes" : "no",
                    status.getArchive().getScrubbedHeight(),
                    wait);
        }
        table.print(getOut());
    }
}
