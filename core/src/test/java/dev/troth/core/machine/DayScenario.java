package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWindow;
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
import dev.troth.proto.ZoneLimit;
import dev.troth.protocol.Identifiers;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** A day of hourly intervals from hour 1, in which the test acts as the leader's solver. */
abstract class DayScenario extends Scenario {
    static final String ROUND = "home:day";
    static final Caller SOLVER = Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build();

    /** Cleared by a test with a faulty home. */
    boolean checksHistory = true;

    static RoundTerms.Builder createDayTerms(long... targetsKw) {
        RoundTerms.Builder terms = createRoundTerms(0).setWindow(createWindow(1, 1 + targetsKw.length));
        terms.getIntervalsBuilder().setDurationMillis(HOUR).addAllTargetKw(Longs.asList(targetsKw));
        return terms;
    }

    static PledgeTerms.Builder createBid(String resourceId, long kw, long startHour, long endHour, long price) {
        return createFirm(resourceId, kw)
                .setWindow(createWindow(startHour, endHour))
                .setPricePerMwh(price);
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
        Promises.checkTimersEnd(federation);
        // CHECKER
        for (TestOrganization organization : federation.getOrganizations()) {
            assertThat(organization.listInvalidMessageReasons()).isEmpty();
            assertThat(organization.listDayTasks()).isEmpty();
            Promises.checkNothingIsHeld(organization);
            for (Event event : organization.events) {
                if (event.getRound().hasOpened()) {
                    Promises.checkReplay(federation, organization, event.getActorId());
                }
            }
        }
    }
}
