package dev.troth.node.replica;

import static dev.troth.node.replica.InputPriority.BACKGROUND;
import static dev.troth.node.replica.InputPriority.CLOSING;
import static dev.troth.node.replica.InputPriority.IMMEDIATE;
import static dev.troth.node.replica.InputPriority.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.Dispositions;
import dev.troth.proto.GrantReports;
import dev.troth.proto.GrantRequests;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Offer;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PoolReports;
import dev.troth.proto.PoolRequests;
import dev.troth.proto.Probe;
import dev.troth.proto.ProbeAnswer;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamControl;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Votes;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class InputPriorityTest {
    private static final Outcome BYSTANDER_OUTCOME = Outcome.newBuilder()
            .setSummary(OutcomeSummary.newBuilder().setDecidedAtMillis(1))
            .build();

    private final StreamMessage.Builder acknowledgement =
            StreamMessage.newBuilder().setControl(StreamControl.STREAM_CONTROL_ACKNOWLEDGE);
    private final StreamMessage.Builder bystanderOutcome = createMessage().setOutcome(BYSTANDER_OUTCOME);
    private final StreamMessage.Builder offer =
            createMessage().setOffer(Offer.newBuilder().setName("pledge"));
    private final StreamMessage.Builder votes =
            createMessage().setVotes(Votes.newBuilder().addReady(1));
    private final StreamMessage.Builder participantOutcome = createMessage()
            .setOutcome(BYSTANDER_OUTCOME.toBuilder()
                    .setDispositions(Dispositions.newBuilder().addNumbers(1)));

    @Test
    void aSliceHasTheHighestPriorityOfItsMessages() {
        assertThat(classifyMessages(acknowledgement, bystanderOutcome)).isEqualTo(BACKGROUND);
        assertThat(classifyMessages(bystanderOutcome, offer, acknowledgement)).isEqualTo(NORMAL);
        assertThat(classifyMessages(votes, offer)).isEqualTo(CLOSING);
        assertThat(classifyMessages(bystanderOutcome, participantOutcome, votes))
                .isEqualTo(InputPriority.OUTCOME);
    }

    @Test
    void grantsAndProbesPrecedeOffers() {
        assertThat(classifyMessages(createMessage().setPoolRequests(PoolRequests.getDefaultInstance())))
                .isEqualTo(IMMEDIATE);
        assertThat(classifyMessages(createMessage().setPoolReports(PoolReports.getDefaultInstance())))
                .isEqualTo(CLOSING);
        assertThat(classifyMessages(createMessage().setGrantRequests(GrantRequests.getDefaultInstance())))
                .isEqualTo(IMMEDIATE);
        assertThat(classifyMessages(createMessage().setProbe(Probe.getDefaultInstance())))
                .isEqualTo(IMMEDIATE);
        assertThat(classifyMessages(createMessage().setGrantReports(GrantReports.getDefaultInstance())))
                .isEqualTo(CLOSING);
        assertThat(classifyMessages(createMessage().setProbeAnswer(ProbeAnswer.getDefaultInstance())))
                .isEqualTo(CLOSING);
    }

    @Test
    void aTruncatedMessageIsClassifiedWithoutAnException() {
        ByteString bytes = participantOutcome.build().toByteString();

        for (int size = 0; size < bytes.size(); size++) {
            assertThat(classifyBytes(bytes.substring(0, size))).isNotNull();
        }
        assertThat(classifyBytes(bytes.substring(0, 3))).isEqualTo(NORMAL);
    }

    @Test
    void onlyAHigherPriorityWakesTheProposer() {
        var inputs = new WaitingInputs();

        assertThat(inputs.raisePriority(NORMAL)).isTrue();
        assertThat(inputs.raisePriority(NORMAL)).isFalse();
        assertThat(inputs.raisePriority(IMMEDIATE)).isTrue();
        assertThat(inputs.raisePriority(CLOSING)).isFalse();
        assertThat(inputs.findPriority(() -> true)).isEqualTo(IMMEDIATE);
    }

    @Test
    void thePriorityOfAnInputThatWasAlreadyTakenDoesNotHideTheNext() {
        var inputs = new WaitingInputs();
        inputs.raisePriority(IMMEDIATE);

        assertThat(inputs.findPriority(() -> false)).isNull();
        assertThat(inputs.raisePriority(BACKGROUND)).isTrue();
    }

    private static StreamMessage.Builder createMessage() {
        return StreamMessage.newBuilder().setRoundName("round").setTermsHash(ByteString.copyFromUtf8("hash"));
    }

    private static InputPriority classifyMessages(StreamMessage.Builder... messages) {
        return classifyBytes(ByteString.copyFrom(Arrays.stream(messages)
                .map(message -> message.build().toByteString())
                .toList()));
    }

    private static InputPriority classifyBytes(ByteString messageBytes) {
        return InputPriority.classifySlice(Slice.newBuilder()
                .addBatches(MessageBatch.newBuilder().setMessageBytes(messageBytes))
                .build());
    }
}
