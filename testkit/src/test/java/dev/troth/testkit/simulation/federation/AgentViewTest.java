package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Condition;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent sees no other agent's resources or pledges. */
class AgentViewTest extends AgentScenario {
    /** The last version whose receipts have dispositions. {@link AgentSummaryReceiptTest} covers the later ones. */
    @Override
    Rules getRules() {
        return Rules.VERSION_5;
    }

    @BeforeEach
    void createResources() {
        setAgents("a-smelter", FIRST);
        setAgents("b-battery", SECOND);
        setAgents("c-smelter", FIRST);
    }

    @Test
    void receiptWithAnotherAgentsConditionIsWithheld() {
        openRound(Duration.ofSeconds(3));
        submit(
                ROUND_ID,
                "unmet",
                createTerms("a-smelter", 7).setCondition(Condition.newBuilder().setTotalAtLeastKw(812_345)));
        submit(ROUND_ID, "plain", createTerms("b-battery", 5));

        Round other = waitForOutcome(SECOND);

        assertThat(other.toString()).doesNotContain("812345", "unmet", "smelter");
        assertThat(other.getReceiptWithheld()).isTrue();
        assertThat(List.of(waitForOutcome(FIRST), waitForOutcome(ADMIN)))
                .allSatisfy(round -> assertThat(round.getReceipt().toString()).contains("812345"))
                .noneMatch(Round::getReceiptWithheld);
    }

    @Test
    void receiptHasNoInputsOfAnotherAgentsCondition() throws InvalidProtocolBufferException {
        Condition.Builder condition = Condition.newBuilder();
        condition
                .getAtLeastBuilder()
                .setCount(1)
                .addConditions(Condition.newBuilder().setParticipantsAtLeast(9))
                .addConditions(Condition.newBuilder().setParticipantsAtLeast(2));
        openRound(Duration.ofSeconds(3));
        submit(ROUND_ID, "conditional", createTerms("a-smelter", 7).setCondition(condition));
        submit(ROUND_ID, "plain", createTerms("b-battery", 5));

        Round round = waitForOutcome(SECOND);

        assertThat(StreamMessage.parseFrom(round.getReceipt().getMessage().getMessage())
                        .getOutcome()
                        .getAllFields()
                        .keySet())
                .extracting(FieldDescriptor::getName)
                .containsExactly("summary", "dispositions", "log_hash");
    }

    @Test
    void receiptWithAnotherAgentsCalledAmountIsWithheld() {
        long deadlineMillis = simulation.getWallMillis() + 3_000;
        var request = OpenRoundRequest.newBuilder()
                .setName("round")
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(30)
                        .setCapKw(30)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis + 60_000)
                                .setEndMillis(deadlineMillis + 120_000)))
                .build();
        call(home.findLeader(), service -> service.openRound(ADMIN, request));
        submit(ROUND_ID, "partial", createTerms("a-smelter", 100).setMinKw(1));

        assertThat(waitForOutcome(FIRST).getPledges(0).getCommittedKw()).isEqualTo(30);
        assertThat(waitForOutcome(FIRST).hasReceipt()).isTrue();
        assertThat(waitForOutcome(SECOND).hasReceipt()).isFalse();
    }

    @Test
    void viewSaysThatItIsFilteredAndKeepsAReceiptWithoutTerms() {
        openRound(Duration.ofSeconds(3));
        submit(ROUND_ID, "large", createTerms("a-smelter", 7));
        submit(ROUND_ID, "small", createTerms("b-battery", 5));

        Round round = waitForOutcome(SECOND);

        assertThat(round.getPledgesList()).extracting(Pledge::getId).containsExactly("org-2:small");
        assertThat(List.of(round.getPledgesFiltered(), round.hasReceipt())).containsOnly(true);
        assertThat(waitForOutcome(ADMIN).getPledgesFiltered()).isFalse();
    }

    @Test
    void waitersThatAreWokenTogetherEachGetTheViewOfASingleRead() {
        Caller both = createCaller("both", Role.ROLE_AGENT);
        Caller none = createCaller("none", Role.ROLE_AGENT);
        setAgents("b-battery", SECOND, both);
        setAgents("c-smelter", FIRST, both);
        openRound(Duration.ofSeconds(5));
        submit(ROUND_ID, "c", createTerms("c-smelter", 3));
        submit(ROUND_ID, "b", createTerms("b-battery", 5));
        submit(
                ROUND_ID,
                "unmet",
                createTerms("a-smelter", 7).setCondition(Condition.newBuilder().setTotalAtLeastKw(99)));
        List<Caller> callers = List.of(FIRST, SECOND, both, ADMIN, none, FIRST, ADMIN);

        List<Round> views = callers.stream().map(this::startWait).toList().stream()
                .map(this::await)
                .toList();

        assertThat(views).isEqualTo(callers.stream().map(this::waitForOutcome).toList());
        assertThat(views).extracting(Round::getPledgesCount).containsExactly(2, 1, 2, 3, 0, 2, 3);
        assertThat(views).extracting(Round::hasReceipt).containsExactly(true, false, false, true, false, true, true);
    }

    @Test
    void viewAwayFromTheHomeSaysWhosePledgesItCounts() {
        openRound(Duration.ofSeconds(1));

        assertThat(waitForOutcome(FIRST).getPledgedBy()).isEqualTo("org-2");
        assertThat(readRound().getPledgedBy()).isEmpty();
    }

    @Test
    void cursorOfAListingNamesNoResourceOfAnotherAgent() {
        var request = ListResourcesRequest.newBuilder().setLimit(1);

        var first = call(getReplica(0), service -> service.listResources(FIRST, request.build()));
        var last = call(
                getReplica(0),
                service -> service.listResources(
                        FIRST, request.setAfter(first.getNextCursor()).build()));

        assertThat(List.of(first, last))
                .extracting(page -> page.getResources(0).getId(), ListResourcesResponse::getNextCursor)
                .containsExactly(tuple("org-2:a-smelter", "a-smelter"), tuple("org-2:c-smelter", ""));
    }

    @Test
    void readOfAnotherAgentsPledgeIsDeniedWhicheverRoundItNames() {
        openRound(Duration.ofSeconds(3));
        submit(ROUND_ID, "large", createTerms("a-smelter", 7));
        var request = GetPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName("large")
                .build();
        var inOtherRound = request.toBuilder().setRoundId(ROUND_ID + "-other").build();

        for (GetPledgeRequest denied : List.of(request, inOtherRound)) {
            assertRefused(
                    getReplica(0),
                    service -> service.getPledge(SECOND, denied),
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        }
        assertRefused(getReplica(0), service -> service.getPledge(FIRST, inOtherRound), ErrorCode.ERROR_CODE_NOT_FOUND);
        assertThat(call(getReplica(0), service -> service.getPledge(FIRST, request))
                        .getId())
                .isEqualTo("org-2:large");
    }

    private Round waitForOutcome(Caller caller) {
        return await(startWait(caller));
    }

    private CompletableFuture<Round> startWait(Caller caller) {
        var request = GetRoundRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setWaitMillis(20_000)
                .build();
        return send(getReplica(1), service -> service.getRound(caller, request));
    }
}
