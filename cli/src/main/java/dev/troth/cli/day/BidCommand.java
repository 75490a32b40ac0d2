package dev.troth.cli.day;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.cli.sheet.SheetTable;
import dev.troth.client.MarketDays;
import dev.troth.client.TrothClient;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.SubmitPledgeRequest;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth bid}. */
@Command(name = "bid", description = "Pledge each row of a CSV file to a round. Repeating the command is safe.")
public final class BidCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "ROUND", description = "A round, such as org-01:day-ahead.")
    Reference round = Reference.UNSET;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "Columns: resource, power_kw; optionally start, end, price_per_mwh, min_kw, group, max_count,"
                    + " max_kwh, standby, name, requires_pledge, requires_resource, organization.")
    Path file = Path.of("");

    @Option(
            names = "--decimal-mark",
            paramLabel = ".|,",
            description = "Needed if a number such as 1,234 is ambiguous.")
    @Nullable
    Character decimalMark;

    @Option(names = "--dry-run", description = "Check the file against the round, print its pledges, and send nothing.")
    boolean dryRun;

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected int execute(TrothClient client) {
        String text = SheetTable.readText(file);
        Round target = await(client.getRound(GetRoundRequest.newBuilder()
                .setRoundId(resolveId(round))
                .setLimit(1)
                .build()));
        BidSheet sheet = BidSheet.parse(
                file.toString(), text, target, getOrganizationId(), new SheetFormat(times.findZone(), decimalMark));
        sheet.listNotes().forEach(note -> getErr().println("troth: " + Text.sanitize(note)));
        List<SubmitPledgeRequest> requests =
                sheet.getBids().stream().map(BidSheet.Bid::request).toList();
        if (dryRun) {
            print(PledgeBatch.newBuilder().addAllPledges(requests), out -> printBids(sheet.getBids(), target, out));
            return ExitStatus.SUCCESS;
        }
        return PledgeSubmission.submitPledges(
                client, requests, index -> "row " + sheet.getBids().get(index).rowNumber(), json, getOut(), getErr());
    }

    private static void printBids(List<BidSheet.Bid> bids, Round target, PrintWriter out) {
        var table = new Table("ROW", "PLEDGE", "RESOURCE", "POWER", "WINDOW", "PRICE", "GROUP");
        for (BidSheet.Bid bid : bids) {
            PledgeTerms terms = bid.request().getTerms();
            table.addRow(
                    bid.rowNumber(),
                    bid.request().getName(),
                    terms.getResource(),
                    formatPower(terms.getKw()),
                    Text.formatWindow(MarketDays.getPledgeWindow(target.getTerms(), terms)),
                    terms.getPricePerMwh(),
                    DayText.formatGroup(terms.getGroup()));
        }
        table.print(out);
    }
}
