package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.EndRoundRequest;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code troth end}. */
@Command(name = "end", description = "Stand a finalized round down: every owner cancels its effects.")
public final class EndCommand extends RoundCommand {
    @Option(names = "--at", paramLabel = "TIME", description = "When the effects end; not in the past. Default: now.")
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
                .setAtMillis(at == null ? 0 : resolveEndMillis(at))
                .setReason(reason)
                .build())));
    }

    /** The home takes a past time as now, so a wrong date would stop every plant at once. */
    private long resolveEndMillis(String text) {
        long atMillis = times.resolveMillis("--at", text);
        if (times.isPast(atMillis)) {
            throw InputErrors.create("--at=" + text + " is " + Times.formatTime(atMillis)
                    + ", which has passed; give a later time with its date, or omit --at to stand the round down now");
        }
        return atMillis;
    }
}
