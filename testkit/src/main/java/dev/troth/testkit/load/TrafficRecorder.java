package dev.troth.testkit.load;

import dev.troth.node.warmup.InMemoryFederation;
import dev.troth.proto.Command;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs a workload through an {@link InMemoryFederation}. */
final class TrafficRecorder {
    /** When the workload's clock starts. Fixed, so that each recording of a workload has the same bytes. */
    static final long START_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final Workload workload;
    private final List<String> organizationIds;
    private final InMemoryFederation federation;
    private final RequestFactory requests;
    private long nowNanos;
    private int submittedCount;

    /** Creates the workload's resources and opens its rounds. */
    TrafficRecorder(Workload workload, List<String> organizationIds, InMemoryFederation federation) {
        this.workload = workload;
        this.organizationIds = organizationIds;
        this.federation = federation;
        requests = new RequestFactory(workload, organizationIds, START_MILLIS, Duration.ofDays(1));
        for (int index = 0; index < workload.resources().size(); index++) {
            addCommand(
                    workload.resources().get(index).organizationIndex(),
                    Command.newBuilder().setPutResource(requests.createResourceRequest(index)));
        }
        for (int index = 0; index < workload.rounds().size(); index++) {
            addCommand(
                    workload.rounds().get(index).homeIndex(),
                    Command.newBuilder().setOpenRound(requests.createRoundRequest(index, START_MILLIS)));
        }
        federation.executeBlocks(START_MILLIS - 200, /* flush= */ true);
        federation.executeBlocks(START_MILLIS - 100, /* flush= */ true);
    }

    /** Submits the pledges and executes the blocks up to {@code endNanos} on the workload's clock. */
    void runUntil(long endNanos, Duration blockInterval, boolean flush) {
        List<PlannedPledge> pledges = workload.pledges();
        for (; nowNanos < endNanos; nowNanos += blockInterval.toNanos()) {
            for (;
                    submittedCount < pledges.size()
                            && pledges.get(submittedCount).sendNanos() <= nowNanos;
                    submittedCount++) {
                addCommand(
                        workload.getOrganizationIndex(pledges.get(submittedCount)),
                        Command.newBuilder().setSubmitPledge(requests.createPledgeRequest(submittedCount)));
            }
            federation.executeBlocks(START_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos), flush);
        }
    }

    private void addCommand(int organizationIndex, Command.Builder command) {
        federation.addCommand(organizationIds.get(organizationIndex), InMemoryFederation.ADMIN, command);
    }
}
