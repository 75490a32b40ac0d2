package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.Round;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code troth watch}. */
@Command(name = "watch", description = "Print a round's progress until it is decided, then its outcome.")
public final class WatchCommand extends RoundCommand {
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);

    @Override
    protected int execute(TrothClient client) {
        var request = GetRoundRequest.newBuilder().setRoundId(resolveId(round)).build();
        var progressRequest = request.toBuilder()
                .setLimit(1)
                .setWaitMillis(REFRESH_INTERVAL.toMillis())
                .build();
        String lastSummary = "";
        while (true) {
            Round progress = await(client.getRound(progressRequest));
            if (TrothClient.isDecided(progress)) {
                return printRound(await(client.getRoundWithAllPledges(request)));
            }
            String summary = RoundText.summarize(progress, getOrganizationId());
            if (!summary.equals(lastSummary)) {
                print(progress.toBuilder().clearPledges().clearNextCursor(), out -> out.println(summary));
                lastSummary = summary;
            }
        }
    }
}
