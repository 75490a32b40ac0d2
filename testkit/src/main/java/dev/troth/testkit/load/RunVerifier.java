package dev.troth.testkit.load;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.client.TrothClient;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** After the load has stopped, samples the read paths and resends some pledges. */
final class RunVerifier {
    private static final int RESENT_PLEDGE_COUNT = 2_000;
    private static final int READ_ROUND_COUNT = 200;
    private static final Duration QUIESCENCE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_QUIESCENCE_POLL_COUNT = 30;

    private final Workload workload;
    private final RequestFactory requests;
    private final ClusterClients clients;
    private final PledgeLog pledges;
    private final History history;

    RunVerifier(
            Workload workload, RequestFactory requests, ClusterClients clients, PledgeLog pledges, History history) {
        this.workload = workload;
        this.requests = requests;
        this.clients = clients;
        this.pledges = pledges;
        this.history = history;
    }

    /** Adds this run's replies, resends and reads to the history. */
    void collectObservations(PledgeSender sender) {
        history.recordSeries(workload.pledges().size(), this::createReply);
        resendPledges(sender);
        waitUntilQuiescent(clients);
        readRounds();
    }

    private Observation createReply(int index) {
        return new Observation.PledgeReply(
                clients.getOrganizationId(
                        workload.getOrganizationIndex(workload.pledges().get(index))),
                requests.createPledgeRequest(index),
                pledges.getStatus(index),
                pledges.getErrorCode(index),
                pledges.getKeptReceipt(index));
    }

    /** A name is an idempotency key at any age, so a second answer must agree with the log as the first did. */
    private void resendPledges(PledgeSender sender) {
        int pledgeCount = workload.pledges().size();
        int count = Math.min(pledgeCount, RESENT_PLEDGE_COUNT);
        RequestPipeline.sendAll(count, position -> {
            int index = (int) ((long) position * pledgeCount / count);
            PlannedPledge pledge = workload.pledges().get(index);
            int organizationIndex = workload.getOrganizationIndex(pledge);
            SubmitPledgeRequest request = requests.createPledgeRequest(index);
            return sender.submit(organizationIndex, pledge.resourceIndex(), request)
                    .thenAccept(response -> {
                        if (pledges.isAccepted(index) && !response.isAccepted()) {
                            throw new IllegalStateException(
                                    "accepted pledge " + request.getName() + " was resent and got " + response.error());
                        }
                        history.record(new Observation.PledgeReply(
                                clients.getOrganizationId(organizationIndex),
                                request,
                                response.status(),
                                PledgeSender.getErrorCode(response),
                                response.receipt()));
                    });
        });
    }

    /** An idle organization produces no blocks. If that never happens, the checker reports what is unfinished. */
    static void waitUntilQuiescent(ClusterClients clients) {
        List<Long> previousHeights = List.of();
        for (int poll = 0; poll < MAX_QUIESCENCE_POLL_COUNT; poll++) {
            List<Long> heights = IntStream.range(0, clients.getOrganizationCount())
                    .mapToObj(index -> clients.getClient(index, 0).getStatus())
                    .toList()
                    .stream()
                    .map(status -> TrothClient.await(status).getCertifiedHeight())
                    .toList();
            if (heights.equals(previousHeights)) {
                return;
            }
            previousHeights = heights;
            LockSupport.parkNanos(QUIESCENCE_INTERVAL.toNanos());
        }
    }

    /** Counts back from the last round, so that the sample includes a stampede. */
    private void readRounds() {
        List<String> roundIds = requests.getRoundIds();
        int count = Math.min(roundIds.size(), READ_ROUND_COUNT);
        RequestPipeline.sendAll(count, position -> {
            int index = roundIds.size() - 1 - position * roundIds.size() / count;
            return CompletableFuture.allOf(
                    readRound(workload.rounds().get(index).homeIndex(), position, roundIds.get(index)),
                    readRound(position % clients.getOrganizationCount(), position, roundIds.get(index)));
        });
    }

    private CompletableFuture<?> readRound(int organizationIndex, int key, String roundId) {
        return clients.getClient(organizationIndex, key)
                .getRound(GetRoundRequest.newBuilder().setRoundId(roundId).build())
                .thenAccept(round ->
                        history.record(new Observation.RoundRead(clients.getOrganizationId(organizationIndex), round)));
    }
}
