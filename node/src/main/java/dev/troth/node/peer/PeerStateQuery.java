package dev.troth.node.peer;

import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Member;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReceptionReport;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Asks every replica of some peers what they have received from this organization, until each peer's report meets the goal, or
 * the attempts are used up. Runs on the sending executor.
 */
final class PeerStateQuery {
    private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_PENDING_BYTES = 1 << 20;

    enum Goal {
        /** Within 3 s. */
        ANY_REPORT(6),
        /** Within 10 s. A peer needs 3 s to find this organization unreachable. */
        UNREACHABLE(20);

        private final int maxAttemptCount;

        Goal(int maxAttemptCount) {
            this.maxAttemptCount = maxAttemptCount;
        }

        boolean isMetBy(ReceptionReport report) {
            return this == ANY_REPORT || report.getReachability() == Reachability.REACHABILITY_UNREACHABLE;
        }
    }

    private record Target(String peerId, Member member) {}

    private final PeerContext context;
    private final SerialExecutor executor;
    private final List<String> peerIds;
    private final Goal goal;
    private final long keyEpoch;
    private final Map<Target, Connection> connections = new LinkedHashMap<>();
    private final SortedMap<String, ReceptionReport> reports = new TreeMap<>();
    private final CompletableFuture<SortedMap<String, ReceptionReport>> result = new CompletableFuture<>();

    PeerStateQuery(PeerContext context, SerialExecutor executor, List<String> peerIds, Goal goal, long keyEpoch) {
        this.goal = goal;
        this.keyEpoch = keyEpoch;
        this.context = context;
        this.executor = executor;
        this.peerIds = peerIds;
    }

    /** Returns the last report of each peer that has answered. Any thread may call this. */
    CompletableFuture<SortedMap<String, ReceptionReport>> start() {
        executor.execute(() -> runAttempt(0));
        return result;
    }

    private void runAttempt(int attemptIndex) {
        if (result.isDone() || isGoalMet() || attemptIndex == goal.maxAttemptCount) {
            finishSurvey();
            return;
        }
        for (String peerId : peerIds) {
            StreamRequest request = StreamRequest.newBuilder()
                    .setFederationId(context.getFederation().getId())
                    .setSender(context.getOrganizationId())
                    .setReceiver(peerId)
                    .setAsksForReception(true)
                    .setSenderKeyEpoch(keyEpoch)
                    .build();
            for (Member member : context.listPeerMembers(peerId)) {
                connections
                        .computeIfAbsent(new Target(peerId, member), this::openConnection)
                        .send(request.toByteString());
            }
        }
        executor.schedule(ATTEMPT_INTERVAL, () -> runAttempt(attemptIndex + 1));
    }

    private boolean isGoalMet() {
        return reports.values().stream().filter(goal::isMetBy).count() == peerIds.size();
    }

    private void finishSurvey() {
        List.copyOf(connections.values()).forEach(Connection::close);
        result.complete(new TreeMap<>(reports));
    }

    private Connection openConnection(Target target) {
        var handler = new FrameListener.Handler<StreamResponse>() {
            @Override
            public void onMessage(StreamResponse response) {
                if (response.hasReception()) {
                    reports.put(target.peerId(), response.getReception());
                    if (goal == Goal.ANY_REPORT && isGoalMet()) {
                        finishSurvey();
                    }
                }
            }

            @Override
            public void onClosed() {
                connections.remove(target);
            }
        };
        return context.getEnvironment()
                .getNetwork()
                .connect(
                        target.peerId(),
                        target.member().getId(),
                        target.member().getPeerAddress(),
                        new FrameListener<>(executor, StreamResponse.parser(), MAX_PENDING_BYTES, handler));
    }
}
