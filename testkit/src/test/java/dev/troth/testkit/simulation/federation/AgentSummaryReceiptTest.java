package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.Round;
import dev.troth.proto.StreamMessage;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** From rules version 6, a round's receipt has only the summary, so no agent is denied it. */
class AgentSummaryReceiptTest extends AgentScenario {
    @Override
    Rules getRules() {
        return Rules.NEWEST;
    }

    @Test
    void receiptHasNothingOfAnotherAgentsUnmetCondition() throws InvalidProtocolBufferException {
        setAgents("a-smelter", FIRST);
        setAgents("b-battery", SECOND);
        openRound(Duration.ofSeconds(3));
        submit(
                ROUND_ID,
                "unmet",
                createTerms("a-smelter", 7).setCondition(Condition.newBuilder().setTotalAtLeastKw(812_345)));
        submit(ROUND_ID, "plain", createTerms("b-battery", 5));
        var request = GetRoundRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setWaitMillis(20_000)
                .build();

        Round round = call(getReplica(1), service -> service.getRound(SECOND, request));

        assertThat(round.toString()).doesNotContain("812345", "unmet", "smelter");
        assertThat(round.getReceiptWithheld()).isFalse();
        assertThat(StreamMessage.parseFrom(round.getReceipt().getMessage().getMessage())
                        .getOutcome()
                        .getAllFields()
                        .keySet())
                .extracting(FieldDescriptor::getName)
                .containsExactly("summary");
    }
}
