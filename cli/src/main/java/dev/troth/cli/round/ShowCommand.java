package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.proto.GetRoundRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth show}. */
@Command(name = "show", description = "Show a round and its pledges. An outcome's certificate is verified.")
public final class ShowCommand extends RoundCommand {
    @Option(names = "--stale", description = "Accept an old answer, which a replica without a leader can give.")
    boolean stale;

    @Override
    protected int execute(TrothClient client) {
        return printRound(await(client.getRoundWithAllPledges(GetRoundRequest.newBuilder()
                .setRoundId(resolveId(round))
                .setStale(stale)
                .build())));
    }
}
