package dev.troth.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class CommittedBlocksTest {
    @Test
    void retainsTheNewestBlocksWithinTheByteLimit() {
        var blocks = new CommittedBlocks();
        ByteString data = ByteString.copyFrom(new byte[(int) (CommittedBlocks.MAX_RETAINED_BYTES / 64)]);
        for (long height = 1; height <= 100; height++) {
            blocks.append(new LoggedBlock(height, data));
        }
        assertThat(blocks.computeDiscardableHeight(90)).isEqualTo(90);

        blocks.setRetainedHeight(50);
        assertThat(blocks.computeDiscardableHeight(90)).isEqualTo(49);
        assertThat(blocks.computeDiscardableHeight(30)).isEqualTo(30);

        blocks.setRetainedHeight(1);
        assertThat(blocks.computeDiscardableHeight(90)).isEqualTo(90 - 64);
    }
}
