package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A scenario in which rounds or pledges fill an organization's memory. */
abstract class FlowScenario extends Scenario {
    static final long BUDGET_BYTES = 2 << 20;
    static final long WINDOW_BYTES = 64 << 10;

    private int nameCount;

    FlowScenario(Rules rules) {
        super(rules);
    }

    FlowScenario(Rules rules, EscrowLimits limits) {
        super(rules, limits);
    }

    void setBudget(String organizationId) {
        federation.getOrganization(organizationId).maxChargedBytes = BUDGET_BYTES;
        federation.storeCheckpoints();
        federation.runFor(REPLY_MILLIS);
    }

    void openRoundsAtSmallHome() {
        setBudget("home");
        putResources(1_000_000, "home:plant", "east:plant", "west:plant");
        openRound("home:first", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        openRound("home:second", createRoundTerms(1).setDeadlineMillis(START + HOUR));
    }

    /** Pledges to the first round until a whole batch is refused, and returns how many were admitted. */
    int fillHome(String ownerId) {
        PledgeTerms.Builder terms = createLargeTerms(ownerId);
        return repeatUntilRefused(ownerId, AGENT, 10, () -> createSubmit("home:first", createName(), terms));
    }

    static PledgeTerms.Builder createLargeTerms(String ownerId) {
        Condition.Builder condition = Condition.newBuilder();
        for (int index = 1; index <= 100; index++) {
            condition.getAnyOfBuilder().addConditionsBuilder().setTotalAtLeastKw(index);
        }
        return createFirm(ownerId + ":plant", 1).setCondition(condition);
    }

    void openRoundsUntilRefused(RoundTerms.Builder terms) {
        repeatUntilRefused("home", OPERATOR, 100, () -> createOpen("home:" + createName(), terms));
    }

    int repeatUntilRefused(String organizationId, Caller caller, int batchSize, Supplier<Command> commands) {
        int totalCount = 0;
        for (int batch = 0, admittedCount = 1; batch < 100 && admittedCount > 0; batch++) {
            admittedCount = countAdmitted(organizationId, caller, batchSize, commands);
            totalCount += admittedCount;
            federation.runFor(REPLY_MILLIS);
        }
        return totalCount;
    }

    /** Executes {@code count} commands in one block. Each must succeed or get OVERLOADED. */
    int countAdmitted(String organizationId, Caller caller, int count, Supplier<Command> commands) {
        List<ErrorCode> codes = federation
                .executeCommands(
                        organizationId,
                        caller,
                        Stream.generate(commands).limit(count).toList())
                .results()
                .getFirst()
                .stream()
                .map(result -> getRefusal(result).getCode())
                .toList();
        assertThat(codes).isSubsetOf(ERROR_CODE_UNSPECIFIED, ERROR_CODE_OVERLOADED);
        return (int) codes.stream().filter(ERROR_CODE_UNSPECIFIED::equals).count();
    }

    /** An acceptance has the code UNSPECIFIED. */
    List<ErrorCode> listAnswerCodes() {
        return federation.getOrganization("home").events.stream()
                .filter(event -> event.getRound().hasOfferAnswered())
                .map(event -> event.getRound().getOfferAnswered().getRefusal().getCode())
                .toList();
    }

    long getChargedBytes(String organizationId) {
        return federation.executeCommands(organizationId, AGENT, List.of()).chargedBytes();
    }

    String createName() {
        return "n" + nameCount++;
    }
}
