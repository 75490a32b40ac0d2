package dev.troth.cli.openadr;

import dev.troth.cli.common.ConnectionOptions;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.openadr.VtnServer;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code troth openadr}. */
@Command(
        name = "openadr",
        description = "Dispatch an organization's effects to OpenADR 2.0b controllers. It runs in the foreground.")
public final class OpenAdrCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--config",
            paramLabel = "FILE",
            required = true,
            description = "The listen address, the TLS files and the controllers, as JSON.")
    Path configFile = Path.of("");

    @Override
    public Integer call() throws InterruptedException {
        try (TrothClient client = connection.connect(null);
                VtnServer _ = VtnServer.start(configFile, client, connection.getTimeout())) {
            new CountDownLatch(1).await();
        }
        return ExitStatus.SUCCESS;
    }
}
