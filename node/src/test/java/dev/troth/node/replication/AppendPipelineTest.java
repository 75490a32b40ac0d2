package dev.troth.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.RaftAppendRejected;
import dev.troth.proto.RaftEnvelope;
import org.junit.jupiter.api.Test;

class AppendPipelineTest {
    @Test
    void keepsOnlyTheTermOfARejectionOfTheFirstEntry() {
        var pipeline = new AppendPipeline(
                () -> {
                    throw new AssertionError("the follower's state must not change");
                },
                null,
                (_, _) -> {});
        RaftEnvelope rejection = RaftEnvelope.newBuilder()
                .setTerm(2)
                .setAppendRejected(RaftAppendRejected.newBuilder().setExpectedNextIndex(1))
                .build();

        RaftEnvelope result = pipeline.rewindFollower("replica-1", rejection);

        assertThat(result.getTerm()).isEqualTo(2);
        assertThat(result.hasAppendRejected()).isTrue();
        assertThat(result.getAppendRejected().getExpectedNextIndex()).isZero();
    }
}
