package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.KeySet;
import dev.troth.proto.OpenRoundRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UncertifiedCommandsTest {
    private static final Command OPEN_ROUND = Command.newBuilder()
            .setOpenRound(OpenRoundRequest.getDefaultInstance())
            .build();
    private static final Command CHANGE_KEY_SET = Command.newBuilder()
            .setChangeKeySet(KeySet.newBuilder().setEpoch(1))
            .build();

    @Test
    void reportsAKeySetChangeUntilItsBlockIsCertified() {
        var commands = new UncertifiedCommands();
        commands.addBlock(1, List.of(serializeBatch(OPEN_ROUND)));
        assertThat(commands.hasKeySetChange()).isFalse();

        commands.addBlock(2, List.of(serializeBatch(OPEN_ROUND), serializeBatch(OPEN_ROUND, CHANGE_KEY_SET)));
        commands.addBlock(3, List.of(serializeBatch(OPEN_ROUND)));
        commands.removeCertifiedBlocks(1);
        assertThat(commands.hasKeySetChange()).isTrue();

        commands.removeCertifiedBlocks(2);
        assertThat(commands.hasKeySetChange()).isFalse();
    }

    private static ByteString serializeBatch(Command... commands) {
        return CommandBatch.newBuilder()
                .addAllCommands(List.of(commands))
                .build()
                .toByteString();
    }
}
