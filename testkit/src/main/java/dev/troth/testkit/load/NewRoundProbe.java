package dev.troth.testkit.load;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonObject;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Opens rounds at even intervals of the measured time, and sends each one pledge as soon as its home has acknowledged the
 * opening. The pledge's organization has then not received the announcement. The rounds stay open for a day, so their
 * announcements are not urgent.
 */
final class NewRoundProbe {
    private record Sample(long openingNanos, long pledgeNanos, boolean accepted) {}

    private final Workload workload;
    private final RequestFactory requests;
    private final Provisioner provisioner;
    private final PledgeSender sender;
    private final History history;
    private final RunClock clock;
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

    NewRoundProbe(
            Workload workload,
            RequestFactory requests,
            Provisioner provisioner,
            PledgeSender sender,
            History history,
            RunClock clock) {
        this.workload = workload;
        this.requests = requests;
        this.provisioner = provisioner;
        this.sender = sender;
        this.history = history;
        this.clock = clock;
    }

    /** Blocks until every pledge has its reply, and returns the report. */
    JsonObject probeRounds(int roundCount) {
        long measuredNanos = workload.measureEndNanos() - workload.measureStartNanos();
        RequestPipeline.sendAll(roundCount, index -> {
            long dueNanos = workload.measureStartNanos() + measuredNanos / roundCount * index;
            clock.sleepUntil(dueNanos);
            int modelIndex = (int) ((long) index * workload.pledges().size() / roundCount);
            return probeRound(index, workload.pledges().get(modelIndex), dueNanos);
        });
        JsonObject report = new JsonObject()
                .put("rounds", roundCount)
                .put("acknowledged", samples.stream().filter(Sample::accepted).count());
        new Latencies(samples.stream().mapToLong(Sample::openingNanos)).writeTo(report, "open");
        new Latencies(samples.stream().mapToLong(Sample::pledgeNanos)).writeTo(report, "ack");
        return report;
    }

    /** Takes the home and the resource from {@code model}, so that the probes have the workload's skew. */
    private CompletableFuture<?> probeRound(int index, PlannedPledge model, long dueNanos) {
        OpenRoundRequest opening = requests.createProbeRoundRequest(index);
        return provisioner
                .openRound(workload.rounds().get(model.roundIndex()).homeIndex(), index, opening)
                .thenCompose(roundId -> submitPledge(
                        model, requests.createProbePledgeRequest(index, roundId, model.resourceIndex()), dueNanos));
    }

    private CompletableFuture<Void> submitPledge(PlannedPledge model, SubmitPledgeRequest request, long dueNanos) {
        long openedNanos = clock.getNanos();
        return sender.submit(workload.getOrganizationIndex(model), model.resourceIndex(), request)
                .thenAccept(response -> {
                    samples.add(
                            new Sample(openedNanos - dueNanos, clock.getNanos() - openedNanos, response.isAccepted()));
                    history.record(new Observation.PledgeReply(
                            Identifiers.getOrganizationId(request.getTerms().getResource()),
                            request,
                            response.status(),
                            PledgeSender.getErrorCode(response),
                            response.receipt()));
                });
    }
}
