package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Effect;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One small round with at most one fault. Each organization has one plant, whose agent acknowledges its effect and obeys notices. */
final class FaultSweepRun {
    private static final String ROUND = "home:peak";
    private static final long TARGET_KW = 100;
    private static final long POLL_INTERVAL_MILLIS = 100;

    enum FaultKind {
        PARTITION,
        PAUSE,
        DECLINE
    }

    /** The times are offsets from the deadline. */
    record Fault(FaultKind kind, String organizationId, long startMillis, long endMillis) {}

    /** {@code westDelayMillis} is added to each one-way trip to or from west. The other times are offsets from the deadline. */
    record Timing(long windowStartMillis, long windowEndMillis, long westDelayMillis) {}

    enum Result {
        DELIVERED,
        NO_EFFECT,
        /** Half-executed, and every plant without a fault that acts without its condition or the target has a warning or a notice. */
        REPORTED,
        UNREPORTED;

        boolean isHalfExecuted() {
            return this == REPORTED || this == UNREPORTED;
        }
    }

    private final TestFederation federation;
    private final long windowEndMillis;
    private final Set<String> acknowledgedIds = new HashSet<>();
    private final Map<String, Long> resumeMillisById = new HashMap<>();

    FaultSweepRun(Rules rules, List<PledgeTerms.Builder> pledges, long capKw, Timing timing) {
        this(rules, pledges, RoundTerms.newBuilder().setCapKw(capKw).build(), timing);
    }

    FaultSweepRun(Rules rules, List<PledgeTerms.Builder> pledges, RoundTerms options, Timing timing) {
        federation = new TestFederation(0, rules, "home", "east", "west", "north");
        federation.disableJitter();
        federation.delayLinks("west", timing.westDelayMillis());
        windowEndMillis = DEADLINE + timing.windowEndMillis();
        Window.Builder window = Window.newBuilder()
                .setStartMillis(DEADLINE + timing.windowStartMillis())
                .setEndMillis(windowEndMillis);
        federation.openRound(
                ROUND, createRoundTerms(TARGET_KW).mergeFrom(options).setWindow(window));
        federation.runFor(3_000);
        for (PledgeTerms.Builder terms : pledges) {
            String ownerId = Identifiers.getOrganizationId(terms.getResource());
            federation.execute(ownerId, ADMIN, createPut(terms.getResource(), createResourceTerms(TARGET_KW)));
            federation.execute(ownerId, AGENT, createSubmit(ROUND, "pledge", terms));
        }
    }

    /** Runs without a fault, and returns each organization's {@code timesMillis} as offsets from the deadline. */
    Map<String, List<Long>> listOffsets(Function<TestOrganization, Stream<Long>> timesMillis) {
        runAgentsUntil(windowEndMillis);
        return federation.getOrganizations().stream()
                .collect(Collectors.toMap(
                        organization -> organization.id,
                        organization -> timesMillis
                                .apply(organization)
                                .map(timeMillis -> timeMillis - DEADLINE)
                                .filter(offsetMillis -> offsetMillis >= 0)
                                .toList()));
    }

    Result runWithFault(Fault fault) {
        String faultyId = fault.organizationId();
        runAgentsUntil(DEADLINE + fault.startMillis());
        switch (fault.kind()) {
            case PARTITION -> federation.isolate(faultyId, DEADLINE + fault.endMillis());
            case PAUSE -> {
                federation.pause(faultyId, DEADLINE + fault.endMillis());
                resumeMillisById.put(faultyId, DEADLINE + fault.endMillis());
            }
            case DECLINE ->
                federation.execute(faultyId, AGENT, createResponse(faultyId + ":pledge", EFFECT_RESPONSE_DECLINED));
        }
        runAgentsUntil(windowEndMillis - 1);

        var search = new WitnessSearch(federation.getOwner(ROUND).listRoundEvents(ROUND));
        BitSet acting = new BitSet();
        BitSet uninformed = new BitSet();
        for (int index = 0; index < search.pledges.size(); index++) {
            TestOrganization owner = federation.getOrganization(search.getOwnerId(index));
            if (!owner.listEffects().isEmpty()
                    && owner.notices.stream().allMatch(notice -> notice.getReason() == NOTICE_REASON_TARGET_LOST)) {
                acting.set(index);
                boolean isInformed = owner.id.equals(faultyId)
                        || !owner.notices.isEmpty()
                        || (!owner.warnings.isEmpty()
                                && owner.warnings.getLast().getReason() != WARNING_REASON_CLEARED);
                uninformed.set(index, !isInformed);
            }
        }
        if (acting.isEmpty()) {
            return Result.NO_EFFECT;
        }
        if (search.meetsTarget(acting) && search.solve(acting).equals(acting)) {
            return Result.DELIVERED;
        }
        BitSet holding = search.solve(acting);
        if (search.meetsTarget(holding)) {
            uninformed.andNot(holding);
        }
        return uninformed.isEmpty() ? Result.REPORTED : Result.UNREPORTED;
    }

    /** Returns the time from the deadline to the decision, or {@code Long.MAX_VALUE} if there is none. */
    long getDecisionOffsetMillis() {
        return federation.getOwner(ROUND).listRoundEvents(ROUND).stream()
                .filter(event -> event.getRound().hasDecided())
                .mapToLong(event -> event.getTimeMillis() - DEADLINE)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private void runAgentsUntil(long endMillis) {
        long firstPollMillis = (federation.getTimeMillis() / POLL_INTERVAL_MILLIS + 1) * POLL_INTERVAL_MILLIS;
        for (long pollMillis = firstPollMillis; pollMillis <= endMillis; pollMillis += POLL_INTERVAL_MILLIS) {
            federation.runUntil(pollMillis);
            for (TestOrganization owner : federation.getOrganizations()) {
                for (Effect effect : owner.listEffects()) {
                    if (resumeMillisById.getOrDefault(owner.id, 0L) <= pollMillis
                            && acknowledgedIds.add(effect.getId())) {
                        federation.execute(
                                owner.id, AGENT, createResponse(effect.getId(), EFFECT_RESPONSE_ACKNOWLEDGED));
                    }
                }
            }
        }
        federation.runUntil(endMillis);
    }
}
