package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.EndRoundRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code troth end}. */
@Command(name = "end", description = "Stand a finalized round down: every owner cancels its effects.")
public final class EndCommand extends RoundCommand {
    @Option(names = "--at", paramLabel = "TIME", description = "When the effects end. Default: now.")
    @Nullable
    String at;

    @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "Logged, and given to every agent.")
    String reason = "";

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected int execute(TrothClient client) {
        return printRound(await(client.endRound(EndRoundRequest.newBuilder()
                .setRoundId(resolveId(round))
                .setAtMillis(at == null ? 0 : times.resolveMillis("--at", at))
                .setReason(reason)
                .build())));
    }
}
