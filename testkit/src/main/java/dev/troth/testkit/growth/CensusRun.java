package dev.troth.testkit.growth;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.core.rules.Rules;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.load.RequestFactory;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the steady grid workload in the simulation, with acknowledged effects, and takes a {@link BlockCensus}. Round trips take
 * 2 ms inside an organization and 40 ms between two. Nothing takes CPU time, so the latencies show only waiting.
 */
public final class CensusRun {
    private static final List<Integer> REPLICA_COUNTS = List.of(5, 3, 3, 3);
    private static final int ROUND_SIZE = 40;
    private static final Duration IDLE_DURATION = Duration.ofSeconds(2);
    private static final Duration SETUP_DURATION = Duration.ofSeconds(2);
    private static final Duration WARMUP_DURATION = Duration.ofSeconds(5);

    /** Keeps the opening of a round from sharing a block with a deadline. */
    private static final Duration OPENING_LEAD = Duration.ofMillis(1_337);

    private final Simulation simulation;
    private final GrowthFederation federation;
    private final List<String> organizationIds;
    private final Workload workload;
    private final RequestFactory requests;
    private final Map<String, Long> deadlineNanosByRound = new HashMap<>();
    private final Map<Participant, List<String>> effectIdsByParticipant = new HashMap<>();
    private final Map<String, Long> effectNanosByRound = new HashMap<>();
    private final List<Long> acknowledgementNanos = new ArrayList<>();
    private long measureStartNanos;

    private record Participant(String roundId, int organizationIndex) {}

    /** The latencies are ascending. {@code effectNanos} has each round's time from its deadline to its last participant's outcome. */
    public record Result(
            Duration idleDuration,
            BlockCensus idle,
            BlockCensus loaded,
            List<Long> acknowledgementNanos,
            List<Long> effectNanos) {}

    private CensusRun(int organizationCount, int pledgesPerSecond, Duration duration, Rules rules, long seed) {
        simulation = new Simulation(seed, Profile.PRODUCTION);
        simulation.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(20));
        simulation.getNetwork().disableJitter();
        simulation.getNetwork().disableLatencyOutliers();
        federation = new GrowthFederation(simulation, organizationCount, REPLICA_COUNTS, rules, this::onCertified);
        organizationIds = federation.getOrganizationIds();
        workload = Workloads.createSteady(
                new Traffic(organizationIds, pledgesPerSecond, ROUND_SIZE, Duration.ZERO, Duration.ZERO, true, seed),
                WARMUP_DURATION.plus(duration).plusSeconds(1));
        requests = new RequestFactory(workload, organizationIds, simulation.getWallMillis(), Duration.ofHours(24));
    }

    /** Measures {@code duration} of virtual time. */
    public static Result run(int organizationCount, int pledgesPerSecond, Duration duration, Rules rules, long seed) {
        return new CensusRun(organizationCount, pledgesPerSecond, duration, rules, seed).measureWorkload(duration);
    }

    private Result measureWorkload(Duration duration) {
        for (int index = 0; index < workload.resources().size(); index++) {
            PutResourceRequest request = requests.createResourceRequest(index);
            federation.call(
                    workload.resources().get(index).organizationIndex(),
                    service -> service.putResource(ADMIN, request),
                    _ -> {});
        }
        federation.runUntilAnswered();
        simulation.runFor(IDLE_DURATION);
        BlockCensus idle = BlockCensus.countInterval(simulation, federation, IDLE_DURATION);
        measureStartNanos = simulation.getElapsedNanos()
                + SETUP_DURATION.plus(WARMUP_DURATION).toNanos();
        scheduleRounds();
        schedulePledges();
        simulation.runFor(SETUP_DURATION.plus(WARMUP_DURATION));
        BlockCensus loaded = BlockCensus.countInterval(simulation, federation, duration);
        return new Result(
                IDLE_DURATION,
                idle,
                loaded,
                acknowledgementNanos.stream().sorted().toList(),
                effectNanosByRound.values().stream().sorted().toList());
    }

    private void scheduleRounds() {
        long startMillis = simulation.getWallMillis() + SETUP_DURATION.toMillis();
        for (int index = 0; index < workload.rounds().size(); index++) {
            PlannedRound round = workload.rounds().get(index);
            Duration untilDeadline = SETUP_DURATION.plusNanos(round.deadlineNanos());
            openRound(round.homeIndex(), requests.createRoundRequest(index, startMillis));
            deadlineNanosByRound.put(
                    requests.getRoundIds().get(index), simulation.getElapsedNanos() + untilDeadline.toNanos());
            // One distant round opens for each that closes, so announcements flow at their steady rate.
            OpenRoundRequest distant = requests.createLongLivedRoundRequest(index);
            simulation.schedule(untilDeadline.minus(OPENING_LEAD), () -> openRound(round.homeIndex(), distant));
        }
    }

    private void openRound(int homeIndex, OpenRoundRequest request) {
        federation.call(homeIndex, service -> service.openRound(ADMIN, request), _ -> {});
    }

    private void schedulePledges() {
        for (int index = 0; index < workload.pledges().size(); index++) {
            PlannedPledge pledge = workload.pledges().get(index);
            SubmitPledgeRequest request = requests.createPledgeRequest(index);
            simulation.schedule(
                    SETUP_DURATION.plusNanos(pledge.sendNanos()),
                    () -> submitPledge(workload.getOrganizationIndex(pledge), request));
        }
    }

    private void submitPledge(int ownerIndex, SubmitPledgeRequest request) {
        long sendNanos = simulation.getElapsedNanos();
        effectIdsByParticipant
                .computeIfAbsent(new Participant(request.getRoundId(), ownerIndex), _ -> new ArrayList<>())
                .add(Identifiers.join(organizationIds.get(ownerIndex), request.getName()));
        federation.call(
                ownerIndex,
                service -> service.submitPledge(ADMIN, request),
                _ -> {
                    if (sendNanos >= measureStartNanos) {
                        acknowledgementNanos.add(simulation.getElapsedNanos() - sendNanos);
                    }
                },
                _ -> {});
    }

    /** The first replica of an organization to certify an outcome counts. */
    private void onCertified(CertifiedBlock block, int organizationIndex) {
        for (RoundUpdate update : block.output().roundUpdates()) {
            boolean isFinalized = update.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED;
            List<String> effectIds = isFinalized || update.getStatus() == RoundStatus.ROUND_STATUS_ABORTED
                    ? effectIdsByParticipant.remove(new Participant(update.getId(), organizationIndex))
                    : null;
            Long deadlineNanos = deadlineNanosByRound.get(update.getId());
            if (effectIds == null || deadlineNanos == null) {
                continue;
            }
            if (deadlineNanos >= measureStartNanos) {
                effectNanosByRound.put(update.getId(), simulation.getElapsedNanos() - deadlineNanos);
            }
            if (isFinalized) {
                simulation.schedule(Duration.ofMillis(5), () -> acknowledgeEffects(organizationIndex, effectIds));
            }
        }
    }

    /** A pledge that was not committed has no effect, so a refusal is expected. */
    private void acknowledgeEffects(int organizationIndex, List<String> effectIds) {
        for (String effectId : effectIds) {
            RespondToEffectRequest request = RespondToEffectRequest.newBuilder()
                    .setEffectId(effectId)
                    .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                    .build();
            federation.call(organizationIndex, service -> service.respondToEffect(ADMIN, request), _ -> {}, _ -> {});
        }
    }
}
