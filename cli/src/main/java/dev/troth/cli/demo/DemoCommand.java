package dev.troth.cli.demo;

import dev.troth.cli.common.ExitStatus;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code troth demo}. */
@Command(name = "demo", description = "Start 3 organizations of 3 processes, clear five scenarios, and clean up.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        out.println("Starting 3 organizations of 3 replicas, each a process with its own keys, ports and disk.");
        // A market day needs rules version 6.
        try (var temporary = TemporaryCluster.create(new ClusterSpec(3, List.of(3)).withRules(Rules.NEWEST))) {
            temporary.getCluster().start();
            try (var demo = new Demo(temporary.getCluster(), out)) {
                demo.run();
            }
        }
        out.println();
        out.println(
                "Stopped the replicas and deleted their data. `troth cluster start --dir D` starts a lasting cluster.");
        return ExitStatus.SUCCESS;
    }
}
