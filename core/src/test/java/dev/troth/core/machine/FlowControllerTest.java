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
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Role;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@EnumSource(names = {"VERSION_3", "VERSION_4", "VERSION_5"})
class FlowControllerTest extends FlowScenario {
    private final boolean isElastic;
    private final boolean reservesWindows;

    FlowControllerTest(Rules rules) {
        super(rules);
        isElastic = rules.has(Feature.ELASTIC_OFFER_WINDOW);
        reservesWindows = rules.has(Feature.RESERVED_OFFER_WINDOWS);
    }

    @Test
    void acceptsTheOffersThatWereInFlightWhenMemoryRanOut() {
        openRoundsAtSmallHome();
        federation.isolate("west", START + 60_000);
        int inFlightCount = countAdmitted(
                "west", AGENT, 1_000, () -> createSubmit("home:second", createName(), createFirm("west:plant", 1)));
        int localCount = fillHome("home");
        federation.getOrganization("home").maxChargedBytes = getChargedBytes("home");

        federation.runUntil(START + 61_000);

        assertThat(inFlightCount).isBetween(100, 200);
        assertThat(listAnswerCodes()).hasSize(inFlightCount + localCount).containsOnly(ERROR_CODE_UNSPECIFIED);
    }

    /** Under version 3, the home judges offers in flight by its new window. The control keeps the window. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsOffersInFlightIfTheWindowShrinks(boolean shrinksWindow) {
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
                .isEqualTo(shrinksWindow && !isElastic ? ERROR_CODE_ROUND_FULL : ERROR_CODE_UNSPECIFIED);
    }

    /** Before version 5, the home fills its smaller budget, and then accepts the earlier window beyond it. */
    @Test
    void keepsMemoryFreeForTheWindowOfAnEarlierBudget() {
        federation.getOrganization("home").maxChargedBytes = 8 * BUDGET_BYTES;
        putResources(1_000_000, "home:plant", "west:plant");
        openRound("home:first", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        federation.isolate("west", START + 60_000);
        PledgeTerms.Builder terms = createLargeTerms("west");
        countAdmitted("west", AGENT, 200, () -> createSubmit("home:first", createName(), terms));
        assertThat(federation.executeCommands("home", AGENT, List.of()).offerWindowBytes())
                .isEqualTo(isElastic ? 2 * BUDGET_BYTES : BUDGET_BYTES / 2);
        setBudget("home");
        fillHome("home");

        federation.runUntil(START + 61_000);

        if (isElastic) {
            assertThat(listAnswerCodes()).containsOnly(ERROR_CODE_UNSPECIFIED);
        }
        assertThat(getChargedBytes("home") <= BUDGET_BYTES + WINDOW_BYTES).isEqualTo(reservesWindows);
    }

    @Test
    void admitsAStampedeOfConditionalPledgesInOneWindow() {
        // The window of a heap of 8 GiB among 60 organizations, which no extension exceeds.
        assertThat(countConditionalPledgesInWindow((256L << 20) / 59 / (isElastic ? 4 : 1)))
                .isBetween(3_000, 6_000);
    }

    /** Under version 3, the window ignores that the home's memory is free. */
    @Test
    void admitsAStampedeAtAnIdleHomeWithASmallHeap() {
        // The window of a heap of 1 GiB among 60 organizations.
        assertThat(countConditionalPledgesInWindow((806L << 20) / 16 / 59))
                .isBetween(isElastic ? 3_200 : 800, isElastic ? 4_000 : 1_000);
    }

    @Test
    void keepsMemoryFreeForTheExtendedWindowsOfUnreachableOwners() {
        long budgetBytes = 2 * BUDGET_BYTES;
        federation.getOrganization("home").maxChargedBytes = budgetBytes;
        putResources(1_000_000, "home:plant", "east:plant", "west:plant", "north:plant");
        openRound("home:first", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        for (String ownerId : List.of("west", "north")) {
            federation.isolate(ownerId, START + 60_000);
            PledgeTerms.Builder terms = createLargeTerms(ownerId);
            assertThat(countAdmitted(ownerId, AGENT, 50, () -> createSubmit("home:first", createName(), terms)))
                    .isBetween(isElastic ? 30 : 7, isElastic ? 40 : 10);
        }
        PledgeTerms.Builder filler = createFirm("east:plant", 1);
        for (int kw = 1; kw <= 30; kw++) {
            filler.getConditionBuilder()
                    .getAnyOfBuilder()
                    .addConditionsBuilder()
                    .setTotalAtLeastKw(kw);
        }
        // Version 4 refuses one subject before the home is full.
        for (int index = 0; index < 2; index++) {
            repeatUntilRefused(
                    "east",
                    Requests.createCaller("admin-" + index, Role.ROLE_ADMIN),
                    50,
                    () -> createSubmit("home:first", createName(), filler));
        }

        federation.runUntil(START + 61_000);

        assertThat(listAnswerCodes()).containsOnly(ERROR_CODE_UNSPECIFIED);
        assertThat(getChargedBytes("home")).isBetween(budgetBytes - 4 * WINDOW_BYTES, budgetBytes + 3 * WINDOW_BYTES);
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
    class RoundsOfVersion3 extends FlowScenario {
        RoundsOfVersion3() {
            super(Rules.VERSION_3);
        }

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
        // The home announces its budget before it opens a round, as in its first block.
        federation.storeCheckpoints();
        putResources(1_000_000, "east:plant");
        openRound("home:peak", createRoundTerms(1));
        PledgeTerms.Builder terms = createFirm("east:plant", 1);
        var gate = terms.getConditionBuilder().getAllOfBuilder();
        gate.addConditionsBuilder().setTotalAtLeastKw(800_000);
        gate.addConditionsBuilder().setRequiresPledge("west:" + "n".repeat(36));
        return countAdmitted("east", AGENT, 10_000, () -> createSubmit("home:peak", createName(), terms));
    }
}
