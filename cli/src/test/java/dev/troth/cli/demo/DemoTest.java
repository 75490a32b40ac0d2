package dev.troth.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs the demo's scenarios on real processes. No deadline passes before a scenario's pledges are accepted. */
class DemoTest {
    @Test
    void clearsEveryScenario() throws IOException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(3, List.of(3)).withRules(Rules.NEWEST))) {
            Cluster cluster = temporary.getCluster();
            BlockTimeFreeze.installAgent(cluster);
            cluster.start();
            var output = new FreezingWriter(cluster);

            try (var demo = new Demo(cluster, new PrintWriter(output))) {
                demo.run();
            }

            assertThat(output.toString())
                    .contains(
                            "committed exactly once",
                            "called from standby",
                            "all 24 targets met",
                            "The battery delivers in the hours [18, 19]",
                            "The factory runs in the hours [17, 18, 19]");
            assertThat(output.freezeCount).isEqualTo(5);
        }
    }

    /** Freezes block time from each scenario's heading until each of its rounds has reported its accepted pledges. */
    private static final class FreezingWriter extends StringWriter {
        private final Cluster cluster;
        private @Nullable BlockTimeFreeze freeze;
        private int pendingRoundCount;
        private int freezeCount;

        FreezingWriter(Cluster cluster) {
            this.cluster = cluster;
        }

        @Override
        public void write(String text, int offset, int length) {
            super.write(text, offset, length);
            String written = text.substring(offset, offset + length);
            if (written.matches("\\d\\. .*")) {
                freeze = BlockTimeFreeze.begin(cluster);
                freezeCount++;
                pendingRoundCount = written.contains("three rounds") ? 3 : 1;
            } else if (freeze != null && written.contains("with verified receipts") && --pendingRoundCount == 0) {
                freeze.close();
            }
        }
    }
}
