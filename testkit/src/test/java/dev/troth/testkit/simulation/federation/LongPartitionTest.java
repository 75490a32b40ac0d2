package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.proto.ResourceTerms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Two organizations are partitioned while each keeps clearing its own rounds, whose messages to the other accumulate.
 * Pledges to the other organization stay pending long after their window.
 * The system properties {@code troth.partition.seconds} and {@code troth.partition.rate} scale the run.
 */
class LongPartitionTest extends TwoOrganizationScenario {
    private static final int PARTITION_SECONDS = Integer.getInteger("troth.partition.seconds", 210);
    private static final int PLEDGES_PER_SECOND = Integer.getInteger("troth.partition.rate", 556);
    private static final int SAMPLE_COUNT = 6;
    private static final int RESOURCE_COUNT = 50;

    /** Of each 40 pledges, 36 fill one round at their own organization and 4 go to the unreachable home. */
    private static final int GROUP_SIZE = 40;

    private static final int LOCAL_PLEDGES_PER_GROUP = 36;

    /** Caches with a fixed limit, which a short run does not reach. */
    private static final Set<String> CACHE_CLASS_NAMES =
            Set.of("dev.troth.node.peer.RecentBatches", "dev.troth.proto.Certificate");

    private final List<SimulatedOrganization> organizations = List.of(home, participant);
    private final Map<String, Integer> replyCounts = new TreeMap<>();
    private int groupCount;

    @Test
    void retainedHeapStopsGrowingAndEveryRoundSettlesAfterHealing() throws IllegalAccessException {
        for (SimulatedOrganization organization : organizations) {
            for (int index = 0; index < RESOURCE_COUNT; index++) {
                call(
                        organization.findLeader(),
                        putResource("plant-" + index, ResourceTerms.newBuilder().setCapacityKw(1_000_000)));
            }
            call(organization.findLeader(), openRound("stranded", 1, Duration.ofSeconds(10), Duration.ofSeconds(1)));
        }
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getNetwork().isolate(home.getMachines());

        List<Long> retainedBytes = new ArrayList<>();
        for (int second = 1; second <= PARTITION_SECONDS; second++) {
            while ((long) groupCount * GROUP_SIZE < (long) second * PLEDGES_PER_SECOND) {
                submitGroup(groupCount++);
            }
            simulation.runFor(Duration.ofSeconds(1));
            if (second % (PARTITION_SECONDS / SAMPLE_COUNT) == 0) {
                retainedBytes.add(estimateLargestReplicaBytes(CACHE_CLASS_NAMES));
                long totalBytes = estimateLargestReplicaBytes(Set.of());
                assertThat(totalBytes).isLessThan(64 << 20);
                System.out.println("second=" + second + " total_bytes=" + totalBytes + " without_caches="
                        + retainedBytes.getLast() + " " + replyCounts);
            }
        }
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(90));

        assertThat(monitor.getUnsettledRoundIds()).isEmpty();
        assertThat(context.getCounters().get("event.participation.OUTCOME_APPLIED"))
                .isEqualTo(2L * (groupCount + organizations.size()));
        assertThat(replyCounts)
                .containsEntry("PLEDGE_STATUS_ACCEPTED", groupCount * LOCAL_PLEDGES_PER_GROUP)
                .containsKey(ErrorCode.ERROR_CODE_UNAVAILABLE.name());
        long middleBytes = retainedBytes.get(SAMPLE_COUNT / 2);
        assertThat(retainedBytes.getLast()).isLessThan(middleBytes + middleBytes / 10);
    }

    private void submitGroup(int groupIndex) {
        SimulatedOrganization own = organizations.get(groupIndex % 2);
        SimulatedOrganization unreachable = organizations.get(1 - groupIndex % 2);
        String roundName = "round-" + groupIndex;
        own.callUntilAccepted(openRound(roundName, 1, Duration.ofSeconds(3), Duration.ofSeconds(1)), round -> {
            for (int index = 0; index < GROUP_SIZE; index++) {
                String roundId = index < LOCAL_PLEDGES_PER_GROUP ? round.getId() : unreachable.getId() + ":stranded";
                String resourceId = own.getId() + ":plant-" + (groupIndex + index) % RESOURCE_COUNT;
                own.call(submit(roundId, roundName + "-" + index, resourceId), this::countReply);
            }
        });
    }

    private void countReply(Reply<Pledge> reply) {
        String result = switch (reply) {
            case Reply.Success<Pledge>(Pledge pledge) -> pledge.getStatus().name();
            case Reply.Failure<Pledge>(ApiError error) -> error.getCode().name();
        };
        replyCounts.merge(result, 1, Integer::sum);
    }

    private long estimateLargestReplicaBytes(Set<String> excludedClassNames) throws IllegalAccessException {
        long largestBytes = 0;
        for (SimulatedOrganization organization : organizations) {
            for (SimulatedReplica replica : organization.getReplicas()) {
                largestBytes =
                        Math.max(largestBytes, RetainedSize.estimateBytes(replica.getService(), excludedClassNames));
            }
        }
        return largestBytes;
    }
}
