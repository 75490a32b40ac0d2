package dev.troth.cli.cluster;

import dev.troth.cli.common.ExitStatus;
import dev.troth.node.Node;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth node}. */
@Command(name = "node", description = "Run one replica in the foreground. It logs JSON lines to standard error.")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The replica's node.json.")
    Path configFile = Path.of("");

    @Override
    public Integer call() throws InterruptedException {
        Node.run(configFile);
        return ExitStatus.SUCCESS;
    }
}
