package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.client.TrothClient;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.Round;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth watch}. */
@Command(name = "watch", description = "Print a round's progress until it is decided, then its outcome.")
public final class WatchCommand extends RoundCommand {
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);

    @Option(
            names = "--until-start",
            description = "After a finalization, also print changes and warnings until the window starts.")
    boolean untilStart;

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
            boolean awaitsStart = untilStart
                    && progress.getStatus() == ROUND_STATUS_FINALIZED
                    && System.currentTimeMillis()
                            < progress.getTerms().getWindow().getStartMillis();
            if (TrothClient.isDecided(progress) && !awaitsStart) {
                return printRound(await(client.getRoundWithAllPledges(request)));
            }
            String summary = RoundText.summarize(progress, getOrganizationId())
                    + (progress.hasAssuredKw() ? System.lineSeparator() + RoundText.formatAssured(progress) : "");
            if (!summary.equals(lastSummary)) {
                print(progress.toBuilder().clearPledges().clearNextCursor(), out -> out.println(summary));
                lastSummary = summary;
            }
            if (awaitsStart) {
                // A read of a decided round returns at once.
                LockSupport.parkNanos(REFRESH_INTERVAL.toNanos());
            }
        }
    }
}
