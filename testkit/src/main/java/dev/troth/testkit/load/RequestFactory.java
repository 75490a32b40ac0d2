package dev.troth.testkit.load;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Escrow;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedResource;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Turns a workload into API requests. Every name has the run's prefix, so that runs can share a cluster. */
public final class RequestFactory {
    /** A workload advances by one window each second, so delivery keeps pace with it. */
    private static final long WINDOW_MILLIS = 1_000;

    private static final long OPEN_ROUND_LIFETIME_MILLIS = Duration.ofDays(1).toMillis();

    /** From the last deadline of a long-lived round to its window. */
    private static final long CLOSING_MILLIS = Duration.ofMinutes(1).toMillis();

    private final Workload workload;
    private final String prefix;
    private final long firstWindowMillis;
    private final long openRoundEndMillis;
    private final List<String> resourceIds;
    private final List<String> roundIds;

    public RequestFactory(Workload workload, List<String> organizationIds, long nowMillis, Duration deliveryDelay) {
        this.workload = workload;
        this.prefix = Long.toString(nowMillis, Character.MAX_RADIX) + "-";
        this.firstWindowMillis = nowMillis + deliveryDelay.toMillis();
        this.openRoundEndMillis = nowMillis + OPEN_ROUND_LIFETIME_MILLIS;
        this.resourceIds = workload.resources().stream()
                .map(resource ->
                        Identifiers.join(organizationIds.get(resource.organizationIndex()), prefix + resource.name()))
                .toList();
        this.roundIds = IntStream.range(0, workload.rounds().size())
                .mapToObj(index -> Identifiers.join(
                        organizationIds.get(workload.rounds().get(index).homeIndex()), prefix + "r" + index))
                .toList();
    }

    public List<String> getRoundIds() {
        return roundIds;
    }

    /** An agent has the name of its one resource. */
    public String getAgentName(int resourceIndex) {
        return Identifiers.getName(resourceIds.get(resourceIndex));
    }

    public PutResourceRequest createResourceRequest(int resourceIndex) {
        PlannedResource resource = workload.resources().get(resourceIndex);
        ResourceTerms.Builder terms = ResourceTerms.newBuilder()
                .setCapacityKw(resource.capacityKw())
                .setZone(resource.zone())
                .addAgents(getAgentName(resourceIndex));
        resource.capacityKwByWindow()
                .forEach((windowIndex, kw) -> terms.addSchedule(CapacityStep.newBuilder()
                        .setWindow(createWindow(getStartMillis(windowIndex)))
                        .setCapacityKw(kw)));
        return PutResourceRequest.newBuilder()
                .setName(Identifiers.getName(resourceIds.get(resourceIndex)))
                .setTerms(terms)
                .build();
    }

    /** {@code startMillis} is the wall-clock time at which the workload starts. */
    public OpenRoundRequest createRoundRequest(int roundIndex, long startMillis) {
        PlannedRound round = workload.rounds().get(roundIndex);
        OpenRoundRequest.Builder request = createRoundRequest(
                Identifiers.getName(roundIds.get(roundIndex)),
                round.targetKw(),
                startMillis + round.deadlineNanos() / 1_000_000,
                getStartMillis(round.windowIndex()));
        if (round.cap() instanceof PlannedRound.Cap(long capKw, long maxKw, long standbyKw)) {
            request.getTermsBuilder().setCapKw(capKw).setMaxKw(maxKw).setStandbyKw(standbyKw);
        }
        return request.build();
    }

    /** Returns a round that stays open for a day. The deadlines differ, so that the rounds never close together. */
    public OpenRoundRequest createLongLivedRoundRequest(int index) {
        return createRoundRequest(
                        prefix + "open" + index,
                        800_000,
                        openRoundEndMillis - CLOSING_MILLIS - index,
                        openRoundEndMillis)
                .build();
    }

    public SubmitPledgeRequest createPledgeRequest(int pledgeIndex) {
        PlannedPledge pledge = workload.pledges().get(pledgeIndex);
        PledgeTerms.Builder terms = PledgeTerms.newBuilder()
                .setResource(resourceIds.get(pledge.resourceIndex()))
                .setKw(pledge.kw())
                .setEscrow(pledge.shared() ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM);
        if (pledge.neighborIndex() != PlannedPledge.NO_NEIGHBOR) {
            long targetKw = workload.rounds().get(pledge.roundIndex()).targetKw();
            terms.setCondition(Condition.newBuilder()
                    .setAllOf(ConditionList.newBuilder()
                            .addConditions(Condition.newBuilder().setTotalAtLeastKw(targetKw))
                            .addConditions(Condition.newBuilder()
                                    .setRequiresResource(resourceIds.get(pledge.neighborIndex())))));
        }
        if (pledge.bid() instanceof PlannedPledge.Bid(int pricePerMwh, int minKw)) {
            terms.setPricePerMwh(pricePerMwh).setMinKw(minKw).setStandby(true);
        }
        return SubmitPledgeRequest.newBuilder()
                .setRoundId(roundIds.get(pledge.roundIndex()))
                .setName(prefix + "p" + pledgeIndex)
                .setTerms(terms)
                .build();
    }

    private OpenRoundRequest.Builder createRoundRequest(
            String name, long targetKw, long deadlineMillis, long startMillis) {
        return OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(targetKw)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(createWindow(startMillis)));
    }

    private long getStartMillis(int windowIndex) {
        return firstWindowMillis + windowIndex * WINDOW_MILLIS;
    }

    private static Window createWindow(long startMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + WINDOW_MILLIS)
                .build();
    }
}
