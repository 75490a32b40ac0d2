package dev.troth.node.replication;

import static dev.troth.node.replication.EntryCodec.MODELS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.RaftAppend;
import dev.troth.proto.RaftEntry;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit index beyond the end of an append can make MicroRaft decrease the follower's commit index. */
class CatchUpWindowTest {
    private static final long PREVIOUS_INDEX = 10;

    private final CatchUpWindow window = new CatchUpWindow();

    @ParameterizedTest
    @CsvSource({"5, 5", "100, 10"})
    void probeHasNoCommitIndexBeyondItsPreviousIndex(long leaderCommitIndex, long expectedCommitIndex) {
        window.startProbing();

        assertThat(getReplacement(leaderCommitIndex).getCommitIndex()).isEqualTo(expectedCommitIndex);
    }

    @ParameterizedTest
    @CsvSource({"5, 5", "100, 11"})
    void appendAfterABatchHasNoCommitIndexBeyondThatBatch(long leaderCommitIndex, long expectedCommitIndex) {
        window.recordBatch(
                /* sequence= */ 1,
                RaftAppend.newBuilder()
                        .setPreviousLogIndex(PREVIOUS_INDEX)
                        .addEntries(RaftEntry.newBuilder().setTerm(1).setIndex(PREVIOUS_INDEX + 1))
                        .build());

        assertThat(getReplacement(leaderCommitIndex).getCommitIndex()).isEqualTo(expectedCommitIndex);
    }

    private RaftAppend getReplacement(long leaderCommitIndex) {
        var entry = MODELS.createLogEntryBuilder()
                .setTerm(1)
                .setIndex(PREVIOUS_INDEX + 1)
                .setOperation("operation")
                .build();
        var request = MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(MessageCodec.GROUP_ID)
                .setSender(new ReplicaEndpoint("replica-1"))
                .setTerm(1)
                .setPreviousLogTerm(1)
                .setPreviousLogIndex(PREVIOUS_INDEX)
                .setCommitIndex(leaderCommitIndex)
                .setLogEntries(List.of(entry))
                .build();
        return Objects.requireNonNull(window.findReplacement(request)).getAppend();
    }
}
