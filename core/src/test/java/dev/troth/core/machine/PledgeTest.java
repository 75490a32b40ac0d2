package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.Role.ROLE_AGENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Rules.class)
class PledgeTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final String PLANT = "east:plant";

    PledgeTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void openRound() {
        putResources(40, PLANT);
        openRound(ROUND, createRoundTerms(10));
    }

    @Test
    void refusesAReferenceToAnOwnPledgeOfAnotherRound() {
        openRound("home:earlier", createRoundTerms(10));
        submitAccepted("home:earlier", "stored", createFirm(PLANT, 10));
        federation.storeCheckpoints();
        submitAccepted("home:earlier", "recent", createFirm(PLANT, 10));

        for (String name : List.of("recent", "stored")) {
            Condition.Builder nested = Condition.newBuilder()
                    .setAnyOf(ConditionList.newBuilder().addConditions(requirePledge("east:" + name)));
            ApiError refusal = getRefusal(
                    submitPledge(ROUND, "linked", createFirm(PLANT, 10).setCondition(nested)));
            assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INVALID_ARGUMENT);
            assertThat(refusal.getMessage()).contains("name=" + name + " is bound to another round");
        }

        // The refusal binds no name, and a repeat succeeds even if the required name has been bound since.
        submitAccepted(ROUND, "linked", createFirm(PLANT, 1).setCondition(requirePledge("east:later")));
        submitAccepted("home:earlier", "later", createFirm(PLANT, 1));
        submitAccepted(ROUND, "linked", createFirm(PLANT, 1).setCondition(requirePledge("east:later")));
        submitAccepted(ROUND, "foreign", createFirm(PLANT, 1).setCondition(requirePledge("west:stored")));
    }

    @Test
    void refusesAPledgeThatReachesTheHomeAtTheDeadline() {
        federation.runUntil(DEADLINE - 100);
        submitPledge(ROUND, "timely", createFirm(PLANT, 10));
        federation.runUntil(DEADLINE - 50);
        federation.isolate("east", DEADLINE);
        submitPledge(ROUND, "late", createFirm(PLANT, 10));
        assertThat(getPledge("east:late").getStatus()).isEqualTo(PLEDGE_STATUS_PENDING);

        federation.runUntil(DEADLINE + 200);

        assertThat(getRound(ROUND).getPledgesList()).extracting(Pledge::getId).containsExactly("east:timely");
        assertThat(getPledge("east:late").getRefusal().getCode()).isEqualTo(ERROR_CODE_DEADLINE_PASSED);
        assertThat(getHeldKw(PLANT)).isZero();
    }

    @Test
    void answersAnOfferThatReachesAnArchivedRound() {
        openRound("home:empty", createRoundTerms(10));
        federation.isolate("east", DEADLINE + HOUR);
        submitPledge("home:empty", "late", createFirm(PLANT, 10));
        federation.runUntil(DEADLINE + 1_000);
        federation.storeCheckpoints();
        assertThat(federation.getOrganization("home").isInMemory("home:empty")).isFalse();

        federation.runUntil(DEADLINE + HOUR + REPLY_MILLIS);

        assertThat(getPledge("east:late").getRefusal().getCode()).isEqualTo(ERROR_CODE_DEADLINE_PASSED);
        assertThat(getHeldKw(PLANT)).isZero();
    }

    @Test
    void bindsNamesAtAnyAge() {
        submitAccepted(ROUND, "p", createFirm(PLANT, 40));
        submitPledge(ROUND, "refused", createFirm(PLANT, 1));
        federation.runUntil(DEADLINE + 5 * HOUR);
        federation.storeCheckpoints();
        assertThat(federation.getOrganization("east").isInMemory(ROUND)).isFalse();
        openRound(
                "home:next",
                createRoundTerms(10).setDeadlineMillis(START + 6 * HOUR).setWindow(createWindow(7, 8)));

        CommandResult.OfPledge repeated = (CommandResult.OfPledge)
                submitPledge(ROUND, "p", createFirm(PLANT, 40).setEscrow(ESCROW_FIRM));

        assertThat(repeated.pledge().toProto().getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
        assertThat(repeated.pledge().getAnswerLocation().getSender()).isEqualTo("home");
        assertThat(getRefusal(submitPledge(ROUND, "refused", createFirm(PLANT, 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(List.of(
                        submitPledge(ROUND, "p", createFirm(PLANT, 39)),
                        submitPledge("home:next", "p", createFirm(PLANT, 40)),
                        submitPledge("home:next", "refused", createFirm(PLANT, 1)),
                        federation.execute("east", ADMIN, createSubmit(ROUND, "p", createFirm(PLANT, 40))),
                        federation.execute("home", OPERATOR, createOpen(ROUND, createRoundTerms(11)))))
                .allMatch(result -> getRefusal(result).getCode() == ERROR_CODE_ID_CONFLICT);
        assertThat(federation.execute("home", OPERATOR, createOpen(ROUND, createRoundTerms(10))))
                .isInstanceOf(CommandResult.OfRound.class);
        assertThat(federation.getOrganization("east").events)
                .filteredOn(event -> event.getOrganization().hasCommandRefused())
                .hasSize(4);
        assertThat(listEffects("east")).hasSize(1);
    }

    @Test
    void bindsNoNameForARefusalThatIsNotAConflict() {
        assertThat(List.of(
                        submitPledge("home:unknown", "p", createFirm(PLANT, 10)),
                        submitPledge(ROUND, "p", createFirm("east:unknown", 10)),
                        submitPledge(ROUND, "p", createFirm(PLANT, Long.MAX_VALUE)),
                        federation.execute(
                                "east",
                                createCaller("stranger", ROLE_AGENT),
                                createSubmit(ROUND, "p", createFirm(PLANT, 10)))))
                .extracting(result -> getRefusal(result).getCode())
                .containsExactly(
                        ERROR_CODE_UNKNOWN_ROUND,
                        ERROR_CODE_NOT_FOUND,
                        ERROR_CODE_INVALID_ARGUMENT,
                        ERROR_CODE_PERMISSION_DENIED);

        submitAccepted(ROUND, "p", createFirm(PLANT, 40));
    }

    @Test
    void holdsAWithdrawnPledgeUntilTheHomeAnswers() {
        submitAccepted(ROUND, "p", createFirm(PLANT, 40));

        federation.execute("east", AGENT, createWithdraw(ROUND, "p"));

        assertThat(getPledge("east:p").getChangePending()).isTrue();
        assertThat(getHeldKw(PLANT)).isEqualTo(40);
        federation.runFor(REPLY_MILLIS);
        assertThat(getHeldKw(PLANT)).isZero();
        federation.runUntil(DEADLINE + REPLY_MILLIS);
        assertThat(getPledge("east:p").getDisposition()).isEqualTo(DISPOSITION_WITHDRAWN);
    }

    @Test
    void keepsAPledgeWhoseWithdrawalIsLate() {
        submitAccepted(ROUND, "p", createFirm(PLANT, 40));
        federation.runUntil(DEADLINE - 10);

        federation.execute("east", AGENT, createWithdraw(ROUND, "p"));
        federation.runFor(200);

        assertThat(getPledge("east:p").getWithdrawalRefusal().getCode()).isEqualTo(ERROR_CODE_DEADLINE_PASSED);
        assertThat(getPledge("east:p").hasRefusal()).isFalse();
        assertThat(listEffects("east")).hasSize(1);
    }

    @Test
    void replacesAtomicallyAndReferencesFollow() {
        putResources(10, "west:plant");
        submitAccepted(ROUND, "p", createFirm(PLANT, 30));
        submitAccepted(ROUND, "dependent", createFirm("west:plant", 10).setCondition(requirePledge("east:p")));

        submitPledge(ROUND, "larger", createFirm(PLANT, 40).setReplaces("east:p"));

        assertThat(getHeldKw(PLANT)).as("the larger amount, not the sum").isEqualTo(40);
        assertThat(getRefusal(federation.execute("east", AGENT, createWithdraw(ROUND, "p")))
                        .getCode())
                .isEqualTo(ERROR_CODE_INVALID_STATE);
        federation.runFor(REPLY_MILLIS);
        submitPledge(ROUND, "smaller", createFirm(PLANT, 5).setReplaces("east:larger"));
        assertThat(getHeldKw(PLANT)).isEqualTo(40);
        federation.runFor(REPLY_MILLIS);
        assertThat(getHeldKw(PLANT)).isEqualTo(5);
        federation.runUntil(DEADLINE + 200);
        assertThat(getRound(ROUND).getCommittedKw())
                .as("a smaller replacement meets the condition only without amounts")
                .isEqualTo(initialRules.has(Feature.CONDITION_AMOUNTS) ? 0 : 15);
        assertThat(getPledge("east:p").getReplacedBy()).isEqualTo("east:larger");
    }

    @Test
    void keepsTheOriginalWhenItsReplacementIsRefused() {
        submitAccepted(ROUND, "p", createShared(PLANT, 30));
        assertThat(getRefusal(submitPledge(ROUND, "firm", createFirm(PLANT, 30).setReplaces("east:p")))
                        .getCode())
                .isEqualTo(ERROR_CODE_INVALID_STATE);
        federation.runUntil(DEADLINE - 10);

        submitPledge(ROUND, "late", createShared(PLANT, 40).setReplaces("east:p"));
        federation.runFor(200);

        assertThat(getPledge("east:late").getStatus()).isEqualTo(PLEDGE_STATUS_REFUSED);
        assertThat(listEffects("east")).extracting(Effect::getId, Effect::getKw).containsExactly(tuple("east:p", 30L));
    }

    @Test
    void reportsEffectResponsesToAnArchivedRound() {
        submitAccepted(ROUND, "p", createFirm(PLANT, 40));
        assertThat(getRefusal(federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_ACKNOWLEDGED)))
                        .getCode())
                .isEqualTo(ERROR_CODE_NOT_FOUND);
        federation.runUntil(DEADLINE + 200);

        for (EffectResponse response : List.of(EFFECT_RESPONSE_ACKNOWLEDGED, EFFECT_RESPONSE_DECLINED)) {
            federation.storeCheckpoints();
            federation.execute("east", AGENT, createResponse("east:p", response));
            federation.runFor(REPLY_MILLIS);
            assertThat(getRound(ROUND).getPledges(0).getEffectResponse()).isEqualTo(response);
        }

        assertThat(getRefusal(federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_ACKNOWLEDGED)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INVALID_STATE);
    }

    @Test
    void limitsThePendingPledgesOfOneHome() {
        putResources(1_000_000, PLANT);
        openRound("west:other", createRoundTerms(10));
        ConditionList.Builder references = ConditionList.newBuilder();
        IntStream.range(0, 1_000).forEach(_ -> references.addConditions(requirePledge("west:" + "p".repeat(64))));
        PledgeTerms.Builder large =
                createFirm(PLANT, 1).setCondition(Condition.newBuilder().setAnyOf(references));
        TestOrganization east = federation.getOrganization("east");
        CommandBatch batch = CommandBatch.newBuilder()
                .setCaller(AGENT)
                .addAllCommands(IntStream.range(0, 920)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, large))
                        .toList())
                .addCommands(createSubmit("west:other", "p919", createFirm(PLANT, 1)))
                .build();

        List<CommandResult> results = east.executeBlock(federation.getTimeMillis(), List.of(), List.of(batch), false)
                .results()
                .getFirst();

        assertThat(results.getFirst()).isInstanceOf(CommandResult.OfPledge.class);
        assertThat(getRefusal(results.get(919)).getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(getPledge("east:p919").getRoundId())
                .as("the name stayed free, and so did the other home")
                .isEqualTo("west:other");
    }

    @Test
    void pagesThroughALargeRoundAfterItLeftMemory() {
        int pledgeCount = 3_000;
        putResources(pledgeCount, PLANT);
        federation.runUntil(DEADLINE - 100);
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, pledgeCount)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createFirm(PLANT, 1)))
                        .toList());
        federation.runUntil(DEADLINE + 200);
        federation.storeCheckpoints();

        for (String organizationId : List.of("home", "east")) {
            List<Pledge> pledges = new ArrayList<>();
            String cursor = "";
            do {
                String after = cursor;
                Round page = federation
                        .getOrganization(organizationId)
                        .query(queries -> queries.getRound(ROUND, after, 700).toProto());
                pledges.addAll(page.getPledgesList());
                cursor = page.getNextCursor();
            } while (!cursor.isEmpty());
            assertThat(pledges)
                    .extracting(Pledge::getId)
                    .isEqualTo(IntStream.range(0, pledgeCount)
                            .mapToObj(index -> "east:p" + index)
                            .toList());
            assertThat(pledges).allMatch(pledge -> pledge.getDisposition() == DISPOSITION_COMMITTED);
        }
    }
}
