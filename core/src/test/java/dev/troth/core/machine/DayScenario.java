package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.Multipliers;
import dev.troth.core.home.day.DayTask;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Caller;
import dev.troth.proto.DayProposal;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import dev.troth.protocol.Identifiers;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;

/** A day of intervals of 36 s, in which 100 kW are 1 kWh. It starts at boundary 1, and the test acts as the leader's solver. */
abstract class DayScenario extends Scenario {
    static final String ROUND = "home:day";
    static final Caller SOLVER = Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build();

    private static final long INTERVAL_MILLIS = HOUR / 100;

    /** Cleared by a test with a faulty home. */
    boolean checksHistory = true;

    static long getMillis(long boundary) {
        return Requests.START + 60_000 + boundary * INTERVAL_MILLIS;
    }

    static Window createWindow(long startBoundary, long endBoundary) {
        return Window.newBuilder()
                .setStartMillis(getMillis(startBoundary))
                .setEndMillis(getMillis(endBoundary))
                .build();
    }

    static RoundTerms.Builder createOrdinaryTerms(long targetKw) {
        return createRoundTerms(targetKw).setWindow(createWindow(1, 2));
    }

    static RoundTerms.Builder createDayTerms(long... targetsKw) {
        RoundTerms.Builder terms = createRoundTerms(0).setWindow(createWindow(1, 1 + targetsKw.length));
        terms.getIntervalsBuilder().setDurationMillis(INTERVAL_MILLIS).addAllTargetKw(Longs.asList(targetsKw));
        return terms;
    }

    static PledgeTerms.Builder createBid(String resourceId, long kw, long start, long end, long price) {
        return createFirm(resourceId, kw).setWindow(createWindow(start, end)).setPricePerMwh(price);
    }

    static PledgeGroup.Builder createGroup(int maxCount, long maxKwh) {
        return PledgeGroup.newBuilder().setName("day").setMaxCount(maxCount).setMaxKwh(maxKwh);
    }

    static ZoneLimit.Builder createLimit(String zone, long maxKw) {
        return ZoneLimit.newBuilder().setZone(zone).setMaxKw(maxKw);
    }

    DayTask getTask() {
        if (federation.getTimeMillis() < DEADLINE) {
            federation.runUntil(DEADLINE + REPLY_MILLIS);
        }
        return federation.getOwner(ROUND).listDayTasks().getFirst();
    }

    /** Every interval has the price {@code intervalPrice}. */
    DayProposal.Builder createProposal(long intervalPrice, long... calledKw) {
        DayVerifier verifier = getTask().review().getAttempt().getVerifier();
        Multipliers multipliers = Multipliers.createZero(verifier.getDay(), calledKw.length == 0 ? 0 : 1);
        Arrays.fill(multipliers.intervals(), intervalPrice);
        return DayProposal.newBuilder()
                .setCandidatesHash(verifier.hashCandidates())
                .setPrices(multipliers.encode())
                .addAllCalledKw(Longs.asList(calledKw));
    }

    void submitProposal(DayProposal.Builder proposal) {
        DayTask task = getTask();
        federation.executeCommands(
                "home", SOLVER, List.of(task.createProposal(proposal.build()), task.createSearchEnd(true)));
        federation.runFor(3 * REPLY_MILLIS);
    }

    void decideDay(long... calledKw) {
        submitProposal(createProposal(0, calledKw));
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    void respond(EffectResponse response, String... effectIds) {
        for (String effectId : effectIds) {
            assertThat(getRefusal(federation.execute(
                                    Identifiers.getOrganizationId(effectId), AGENT, createResponse(effectId, response)))
                            .getMessage())
                    .isEmpty();
        }
        federation.runFor(3 * REPLY_MILLIS);
    }

    List<Effect> listEffects() {
        return federation.getOrganizations().stream()
                .flatMap(organization -> organization.listEffects().stream())
                .toList();
    }

    List<EffectNotice> listNotices() {
        return federation.getOrganizations().stream()
                .flatMap(organization -> organization.notices.stream())
                .toList();
    }

    List<EffectWarning> listWarnings() {
        return federation.getOrganizations().stream()
                .flatMap(organization -> organization.warnings.stream())
                .toList();
    }

    @AfterEach
    void checkHistory() throws VerificationException {
        if (!checksHistory) {
            return;
        }
        checkPromises(federation);
    }

    static void checkPromises(TestFederation federation) throws VerificationException {
        Promises.checkTimersEnd(federation);
        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
        // An ended stream lacks messages that a replay sends.
        boolean hasRetirement = federation.getOrganizations().stream()
                .flatMap(organization -> organization.events.stream())
                .anyMatch(event -> event.getOrganization().hasRetirementChanged());
        for (TestOrganization organization : federation.getOrganizations()) {
            assertThat(organization.listInvalidMessageReasons()).isEmpty();
            assertThat(organization.listDayTasks()).isEmpty();
            Promises.checkNothingIsHeld(organization);
            for (Event event : organization.events) {
                if (event.getRound().hasOpened() && !hasRetirement) {
                    Promises.checkReplay(federation, organization, event.getActorId());
                }
            }
        }
    }
}
