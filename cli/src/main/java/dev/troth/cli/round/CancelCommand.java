package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.proto.CancelRoundRequest;
import picocli.CommandLine.Command;

/** {@code troth cancel}. */
@Command(name = "cancel", description = "Abort a round that is not decided yet.")
public final class CancelCommand extends RoundCommand {
    @Override
    protected int execute(TrothClient client) {
        return printRound(await(client.cancelRound(
                CancelRoundRequest.newBuilder().setRoundId(resolveId(round)).build())));
    }
}
