package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.Round;
import dev.troth.protocol.json.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth rounds}. */
@Command(name = "rounds", description = "List undecided rounds, earliest deadline first.")
public final class RoundsCommand extends ClientCommand {
    @Option(names = "--decided", description = "List decided rounds instead, latest first.")
    boolean decided;

    @Option(names = "--limit", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 100;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Continue an earlier listing.")
    String cursor = "";

    @Override
    protected int execute(TrothClient client) {
        ListRoundsResponse page = await(client.listRounds(ListRoundsRequest.newBuilder()
                .setDecided(decided)
                .setAfter(cursor)
                .setLimit(limit)
                .build()));
        print(page, out -> {
            var table = new Table("ROUND", "STATUS", "TARGET", decided ? "COMMITTED" : "PLEDGED", "DEADLINE");
            for (Round round : page.getRoundsList()) {
                table.addRow(
                        round.getId(),
                        formatEnum(round.getStatus()),
                        formatPower(round.getTerms().getTargetKw()),
                        decided
                                ? RoundText.formatCommitment(round)
                                : RoundText.formatPledged(round)
                                        + RoundText.formatPledgedScope(round, getOrganizationId()),
                        Times.formatTime(round.getTerms().getDeadlineMillis()));
            }
            table.print(out);
            if (!page.getNextCursor().isEmpty()) {
                out.println("More follow: --after " + Text.sanitize(page.getNextCursor()));
            }
        });
        return ExitStatus.SUCCESS;
    }
}
