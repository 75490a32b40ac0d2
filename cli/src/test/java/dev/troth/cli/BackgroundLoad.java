package dev.troth.cli;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.client.PledgeResponse;
import dev.troth.client.PledgeStream;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Opens a round every second at alternating homes, and pledges to it from both of two organizations. */
final class BackgroundLoad implements AutoCloseable {
    private static final int PLEDGES_PER_ROUND = 500;
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PLEDGING_PERIOD = Duration.ofSeconds(4);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private record Participant(String id, TrothClient client, PledgeStream stream) {}

    private final List<Participant> participants = new ArrayList<>();
    private final Map<String, Map<String, CompletableFuture<PledgeResponse>>> responsesByRound = new LinkedHashMap<>();
    private final Semaphore acceptances = new Semaphore(0);
    private final CompletableFuture<Void> generator;
    private volatile boolean stopping;

    BackgroundLoad(Cluster cluster) {
        for (ClusterOrganization organization : cluster.getOrganizations()) {
            TrothClient client = TrothClient.newBuilder()
                    .setUrls(organization.getUrls())
                    .setOrganization(organization.id())
                    .setToken(organization.adminToken())
                    .setFederation(cluster.getFederation())
                    .setTimeout(TIMEOUT)
                    .build();
            await(client.putResource(PutResourceRequest.newBuilder()
                    .setName("load")
                    .setTerms(ResourceTerms.newBuilder().setCapacityKw(1_000_000_000))
                    .build()));
            participants.add(new Participant(organization.id(), client, client.openPledgeStream()));
        }
        generator = CompletableFuture.runAsync(this::generateRounds, Thread::startVirtualThread);
    }

    void awaitProgress() throws InterruptedException {
        acceptances.drainPermits();
        assertThat(acceptances.tryAcquire(PLEDGES_PER_ROUND, TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .as("pledges are accepted again")
                .isTrue();
    }

    /** Checks that exactly the acknowledged pledges were committed, and that each has one effect. */
    void finishAndVerify() {
        stopping = true;
        await(generator);
        List<String> acceptedIds = new ArrayList<>();
        responsesByRound.forEach((roundId, responses) -> {
            List<String> expectedIds = listAcceptedIds(responses);
            for (Participant participant : participants) {
                assertThat(await(participant.client.awaitOutcome(roundId)).getCommittedKw())
                        .as("committed_kw of %s at %s", roundId, participant.id)
                        .isEqualTo(expectedIds.size());
            }
            acceptedIds.addAll(expectedIds);
        });
        List<String> effectIds = listEffectIds();
        assertThat(effectIds.stream().sorted().toList())
                .as("%d effects of %d acknowledged pledges", effectIds.size(), acceptedIds.size())
                .isEqualTo(acceptedIds.stream().sorted().toList());
        System.out.printf("%d rounds committed %d acknowledged pledges%n", responsesByRound.size(), acceptedIds.size());
    }

    private static List<String> listAcceptedIds(Map<String, CompletableFuture<PledgeResponse>> responses) {
        List<String> acceptedIds = new ArrayList<>();
        responses.forEach((pledgeId, future) -> {
            PledgeResponse response = future.join();
            if (response.isAccepted()) {
                acceptedIds.add(pledgeId);
            } else {
                assertThat(response.error().getCode())
                        .as("%s: %s", pledgeId, response)
                        .isIn(ErrorCode.ERROR_CODE_DEADLINE_PASSED, ErrorCode.ERROR_CODE_ROUND_DECIDED);
            }
        });
        return acceptedIds;
    }

    private List<String> listEffectIds() {
        List<String> effectIds = new ArrayList<>();
        for (Participant participant : participants) {
            ListEffectsResponse page = ListEffectsResponse.getDefaultInstance();
            do {
                page = await(participant.client.listEffects(ListEffectsRequest.newBuilder()
                        .setAfter(page.getNextCursor())
                        .build()));
                page.getEffectsList().forEach(effect -> effectIds.add(effect.getId()));
                if (page.getEffectsCount() == 0) {
                    System.out.printf("A page has no effect and %d warnings%n", page.getWarningsCount());
                }
            } while (page.getHasMore());
        }
        return effectIds;
    }

    private void generateRounds() {
        for (int index = 0; !stopping; index++) {
            Participant home = participants.get(index % participants.size());
            String name = "round-" + index;
            if (openRound(home, name, index)) {
                submitPledges(Identifiers.join(home.id, name), index);
            }
        }
    }

    /** Returns false if the home was down until the deadline. */
    private static boolean openRound(Participant home, String name, int index) {
        Instant windowStart = Instant.now().plus(Duration.ofHours(1 + index));
        RoundTerms terms = RoundTerms.newBuilder()
                .setTargetKw(1)
                .setDeadlineMillis(Instant.now().plus(PLEDGING_PERIOD).toEpochMilli())
                .setWindow(Window.newBuilder()
                        .setStartMillis(windowStart.toEpochMilli())
                        .setEndMillis(windowStart.plusSeconds(60).toEpochMilli()))
                .build();
        try {
            await(home.client.openRound(
                    OpenRoundRequest.newBuilder().setName(name).setTerms(terms).build()));
            return true;
        } catch (ApiException e) {
            assertThat(e).hasMessageContaining("deadline");
            return false;
        }
    }

    private void submitPledges(String roundId, int roundIndex) {
        Map<String, CompletableFuture<PledgeResponse>> responses = new LinkedHashMap<>();
        responsesByRound.put(roundId, responses);
        for (int index = 0; index < PLEDGES_PER_ROUND; index++) {
            Participant participant = participants.get(index % participants.size());
            String name = "p-" + roundIndex + "-" + index;
            var response = participant.stream.submit(SubmitPledgeRequest.newBuilder()
                    .setRoundId(roundId)
                    .setName(name)
                    .setTerms(PledgeTerms.newBuilder()
                            .setResource(Identifiers.join(participant.id, "load"))
                            .setKw(1))
                    .build());
            responses.put(Identifiers.join(participant.id, name), response.whenComplete((result, _) -> {
                if (result.isAccepted()) {
                    acceptances.release();
                }
            }));
            LockSupport.parkNanos(ROUND_INTERVAL.toNanos() / PLEDGES_PER_ROUND);
        }
    }

    @Override
    public void close() {
        stopping = true;
        participants.forEach(participant -> participant.client.close());
    }
}
