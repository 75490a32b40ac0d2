package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.clearing.OfferMemory;
import dev.troth.core.codec.PledgeTermsCodec;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowControllerTest extends Scenario {
    private static final long BUDGET_BYTES = 2 << 20;
    private static final long WINDOW_BYTES = 64 << 10;

    private int nameCount;

    @ParameterizedTest
    @ValueSource(strings = {"home", "east"})
    void refusesPledgesAsRetryableUntilTheHomeHasMemory(String ownerId) {
        openRoundsAtSmallHome();
        int admittedCount = fillHome(ownerId);

        assertThat(listAnswerCodes()).hasSize(admittedCount).containsOnly(ERROR_CODE_UNSPECIFIED);
        assertThat(getChargedBytes("home")).isBetween(BUDGET_BYTES, BUDGET_BYTES + WINDOW_BYTES);
        assertThat(getRefusal(submitPledge("home:second", "excess", createFirm(ownerId + ":plant", 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_OVERLOADED);

        federation.execute("home", OPERATOR, createCancel("home:first"));
        federation.runFor(2 * REPLY_MILLIS);
        submitAccepted("home:second", "excess", createFirm(ownerId + ":plant", 1));
    }

    @Test
    void acceptsTheOffersThatWereInFlightWhenMemoryRanOut() {
        openRoundsAtSmallHome();
        federation.isolate("west", START + 60_000);
        int inFlightCount = countAdmitted(
                "west", AGENT, 1_000, () -> createSubmit("home:second", createName(), createFirm("west:plant", 1)));
        int localCount = fillHome("home");

        federation.runUntil(START + 61_000);

        assertThat(inFlightCount).isBetween(100, 200);
        assertThat(listAnswerCodes()).hasSize(inFlightCount + localCount).containsOnly(ERROR_CODE_UNSPECIFIED);
    }

    /** Passes while the fault exists: the home judges offers in flight by its new window. The control keeps the window. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("known-issue")
    void givesOffersInFlightAFinalRefusalIfTheWindowShrinks(boolean shrinksWindow) {
        putResources(1_000_000, "home:plant", "west:plant");
        openRound("home:first", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        federation.isolate("west", START + 60_000);
        PledgeTerms.Builder terms = createLargeTerms("west");
        assertThat(countAdmitted("west", AGENT, 200, () -> createSubmit("home:first", createName(), terms)))
                .isEqualTo(200);
        if (shrinksWindow) {
            setBudget("home");
            fillHome("home");
        }

        federation.runUntil(START + 61_000);

        assertThat(getPledge("west:n0").getStatus()).isEqualTo(PLEDGE_STATUS_ACCEPTED);
        assertThat(getPledge("west:n199").getRefusal().getCode())
                .isEqualTo(shrinksWindow ? ERROR_CODE_ROUND_FULL : ERROR_CODE_UNSPECIFIED);
    }

    @Test
    void admitsAStampedeOfConditionalPledgesInOneWindow() {
        // The window of a heap of 8 GiB among 60 organizations.
        assertThat(countConditionalPledgesInWindow((256L << 20) / 59)).isBetween(3_000, 6_000);
    }

    /** Passes while the fault exists: the window ignores that the home's memory is free. */
    @Test
    @Tag("known-issue")
    void refusesMostOfAStampedeAtAnIdleHomeWithASmallHeap() {
        // The window of a heap of 1 GiB among 60 organizations.
        assertThat(countConditionalPledgesInWindow((806L << 20) / 16 / 59)).isBetween(800, 1_000);
    }

    @Test
    void limitsAnnouncementsToHalfOfTheReceiversBudget() {
        setBudget("east");

        openRoundsUntilRefused(createRoundTerms(1));

        assertThat(getChargedBytes("east")).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES / 2 + WINDOW_BYTES);
        openRound("home:without-east", createRoundTerms(1).addAudience("west"));
        federation.runUntil(DEADLINE + 1_000);
        openRoundsUntilRefused(createRoundTerms(1).setDeadlineMillis(START + HOUR));
        assertThat(getChargedBytes("east")).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES / 2 + WINDOW_BYTES);
    }

    /** Passes while the fault exists: the home has not learned of the smaller heap. */
    @Test
    @Tag("known-issue")
    void storesTheRoundsThatWereAnnouncedBeforeItsHeapWasKnown() {
        federation.isolate("east", START + 1_000);
        setBudget("east");
        countAdmitted("home", OPERATOR, 5_000, () -> createOpen("home:" + createName(), createRoundTerms(1)));

        federation.runUntil(START + 2_000);

        assertThat(getChargedBytes("east")).isEqualTo(5_000 * 512).isGreaterThan(BUDGET_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1_023})
    void ownersEstimateCoversTheHomesCharge(int leafCount) {
        PledgeTerms.Builder terms = Requests.createShared("o".repeat(64) + ":" + "r".repeat(64), Limits.MAX_PLEDGE_KW);
        for (int index = 0; index < leafCount; index++) {
            terms.getConditionBuilder().getAllOfBuilder().addConditionsBuilder().setRequiresPledge("a:b");
        }
        Offer offer = Offer.newBuilder()
                .setName("p")
                .setTerms(terms)
                .setProduct("p".repeat(64))
                .setZone("z".repeat(64))
                .build();

        assertThat(OfferMemory.computeMaxBaseCharge(
                                130,
                                PledgeTermsCodec.encodeOptions(terms.build()).size())
                        + OfferMemory.computeConditionCharge(terms.build()))
                .isGreaterThanOrEqualTo(OfferMemory.computeCharge(offer));
    }

    @Nested
    class OwnerOnVersion2 extends Scenario {
        OwnerOnVersion2() {
            super(Rules.VERSION_2);
        }

        /** Passes while the fault exists: such an owner has no flow control, and rejects a retryable answer. */
        @Test
        @Tag("known-issue")
        void getsAFinalRefusalFromAHomeWithoutMemory() {
            putResources(10, "east:plant");
            openRound("home:peak", createRoundTerms(1));
            federation.getOrganization("home").rules = Rules.VERSION_3;
            federation.getOrganization("home").maxChargedBytes = 1;

            submitPledge("home:peak", "p", createFirm("east:plant", 1));
            federation.runFor(REPLY_MILLIS);

            assertThat(getPledge("east:p").getRefusal().getCode()).isEqualTo(ERROR_CODE_ROUND_FULL);
            assertThat(federation.getOrganization("east").listInvalidMessageReasons())
                    .isEmpty();
        }
    }

    private int countConditionalPledgesInWindow(long windowBytes) {
        // Each of the 4 peers gets an equal part of a 16th of the budget.
        federation.getOrganization("home").maxChargedBytes = 4 * 16 * windowBytes;
        putResources(1_000_000, "east:plant");
        openRound("home:peak", createRoundTerms(1));
        PledgeTerms.Builder terms = createFirm("east:plant", 1);
        var gate = terms.getConditionBuilder().getAllOfBuilder();
        gate.addConditionsBuilder().setTotalAtLeastKw(800_000);
        gate.addConditionsBuilder().setRequiresPledge("west:" + "n".repeat(36));
        return countAdmitted("east", AGENT, 10_000, () -> createSubmit("home:peak", createName(), terms));
    }

    private void setBudget(String organizationId) {
        federation.getOrganization(organizationId).maxChargedBytes = BUDGET_BYTES;
        federation.storeCheckpoints();
        federation.runFor(REPLY_MILLIS);
    }

    private void openRoundsAtSmallHome() {
        setBudget("home");
        putResources(1_000_000, "home:plant", "east:plant", "west:plant");
        openRound("home:first", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        openRound("home:second", createRoundTerms(1).setDeadlineMillis(START + HOUR));
    }

    /** Pledges to the first round until a whole batch is refused, and returns how many were admitted. */
    private int fillHome(String ownerId) {
        PledgeTerms.Builder terms = createLargeTerms(ownerId);
        return repeatUntilRefused(ownerId, AGENT, 10, () -> createSubmit("home:first", createName(), terms));
    }

    private static PledgeTerms.Builder createLargeTerms(String ownerId) {
        Condition.Builder condition = Condition.newBuilder();
        for (int index = 1; index <= 100; index++) {
            condition.getAnyOfBuilder().addConditionsBuilder().setTotalAtLeastKw(index);
        }
        return createFirm(ownerId + ":plant", 1).setCondition(condition);
    }

    private void openRoundsUntilRefused(RoundTerms.Builder terms) {
        repeatUntilRefused("home", OPERATOR, 100, () -> createOpen("home:" + createName(), terms));
    }

    private int repeatUntilRefused(String organizationId, Caller caller, int batchSize, Supplier<Command> commands) {
        int totalCount = 0;
        for (int batch = 0, admittedCount = 1; batch < 100 && admittedCount > 0; batch++) {
            admittedCount = countAdmitted(organizationId, caller, batchSize, commands);
            totalCount += admittedCount;
            federation.runFor(REPLY_MILLIS);
        }
        return totalCount;
    }

    /** Executes {@code count} commands in one block. Each must succeed or get OVERLOADED. */
    private int countAdmitted(String organizationId, Caller caller, int count, Supplier<Command> commands) {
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
    private List<ErrorCode> listAnswerCodes() {
        return federation.getOrganization("home").events.stream()
                .filter(event -> event.getRound().hasOfferAnswered())
                .map(event -> event.getRound().getOfferAnswered().getRefusal().getCode())
                .toList();
    }

    private long getChargedBytes(String organizationId) {
        return federation.executeCommands(organizationId, AGENT, List.of()).chargedBytes();
    }

    private String createName() {
        return "n" + nameCount++;
    }
}
