package dev.troth.testkit.load;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Role;
import dev.troth.protocol.TokenSecrets;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;

/** Creates a workload's resources, tokens and rounds. */
final class Provisioner {
    /** A short run opens every round before it starts, and a long one keeps a constant number open. */
    private static final long OPENING_LEAD_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Workload workload;
    private final RequestFactory requests;
    private final ClusterClients clients;
    private final History history;
    private final long[] firstSendNanos;

    Provisioner(Workload workload, RequestFactory requests, ClusterClients clients, History history) {
        this.workload = workload;
        this.requests = requests;
        this.clients = clients;
        this.history = history;
        this.firstSendNanos = new long[workload.rounds().size()];
        workload.pledges().reversed().forEach(pledge -> firstSendNanos[pledge.roundIndex()] = pledge.sendNanos());
    }

    /** Returns the mean time between two completed requests. */
    Duration createResources() {
        int count = workload.resources().size();
        return RequestPipeline.sendAll(
                        count,
                        index -> clients.getClient(getOwnerIndex(index), index)
                                .putResource(requests.createResourceRequest(index)))
                .dividedBy(count);
    }

    /** Returns the token to use for each resource. */
    List<String> createTokens(boolean agentTokens) {
        List<String> tokens = IntStream.range(0, workload.resources().size())
                .mapToObj(index -> agentTokens
                        ? TokenSecrets.generate()
                        : clients.getCluster()
                                .getOrganizations()
                                .get(getOwnerIndex(index))
                                .adminToken())
                .toList();
        if (agentTokens) {
            RequestPipeline.sendAll(
                    tokens.size(),
                    index -> clients.getClient(getOwnerIndex(index), index)
                            .createToken(CreateTokenRequest.newBuilder()
                                    .setName(requests.getAgentName(index))
                                    .setRole(Role.ROLE_AGENT)
                                    .setSecret(tokens.get(index))
                                    .build()));
        }
        return tokens;
    }

    /** Returns the mean time between two completed requests. */
    Duration openLongLivedRounds(int count) {
        return RequestPipeline.sendAll(
                        count,
                        index -> openRound(
                                index % clients.getOrganizationCount(),
                                index,
                                requests.createLongLivedRoundRequest(index)))
                .dividedBy(count);
    }

    /** Returns how many rounds {@link #openRounds} opens without waiting. */
    long countInitialRounds() {
        return Arrays.stream(firstSendNanos)
                .filter(nanos -> nanos < OPENING_LEAD_NANOS)
                .count();
    }

    /**
     * Opens the rounds in the order in which they are needed, so that a run can start before the last is open. Returns
     * the most that an opening followed its round's first pledge, in nanoseconds.
     */
    long openRounds(RunClock clock) {
        List<Integer> order = IntStream.range(0, firstSendNanos.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> firstSendNanos[index]))
                .toList();
        LongAccumulator overrunNanos = new LongAccumulator(Math::max, 0);
        RequestPipeline.sendAll(order.size(), position -> {
            int index = order.get(position);
            if (firstSendNanos[index] >= OPENING_LEAD_NANOS) {
                clock.sleepUntil(firstSendNanos[index] - OPENING_LEAD_NANOS);
            }
            return openRound(
                            workload.rounds().get(index).homeIndex(),
                            index,
                            requests.createRoundRequest(index, clock.toEpochMillis(0)))
                    .thenRun(() -> overrunNanos.accumulate(clock.getNanos() - firstSendNanos[index]));
        });
        return overrunNanos.get();
    }

    private CompletableFuture<?> openRound(int homeIndex, int key, OpenRoundRequest request) {
        return clients.getClient(homeIndex, key)
                .openRound(request)
                .thenAccept(round -> history.record(new Observation.RoundOpened(round.getId(), request.getTerms())));
    }

    private int getOwnerIndex(int resourceIndex) {
        return workload.resources().get(resourceIndex).organizationIndex();
    }
}
