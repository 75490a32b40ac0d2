package dev.troth.cli.schedule;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.Role;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.JsonLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth schedule}. */
@Command(
        name = "schedule",
        description = "Open recurring rounds from a template.",
        subcommands = {ScheduleCommand.RunCommand.class, ScheduleCommand.ListCommand.class})
public final class ScheduleCommand {
    @Command(
            name = "run",
            description = "Open each round of a template at its time. Restarting it, or running it twice, is safe.")
    static final class RunCommand extends ClientCommand {
        /** Polling follows a clock that is stepped, or a host that is suspended. */
        private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

        @Parameters(paramLabel = "FILE", description = "A template in JSON; see docs/market-days.md.")
        Path file = Path.of("");

        @Option(names = "--once", description = "Open the rounds that are due now, and exit.")
        boolean once;

        @Override
        protected int execute(TrothClient client) throws InterruptedException {
            var runner = new ScheduleRunner(
                    RoundSchedule.read(file),
                    client::openRound,
                    round -> print(
                            round,
                            out -> out.println(
                                    Text.sanitize(round.getId()) + " " + JsonLayout.formatEnum(round.getStatus()) + ": "
                                            + Text.formatTerms(round.getTerms()))),
                    getErr());
            // A wrong token would otherwise fail only when the first round is due.
            Role role = await(client.getStatus()).getCaller().getRole();
            if (role != Role.ROLE_ADMIN && role != Role.ROLE_OPERATOR) {
                throw InputErrors.create("the token has role=" + JsonLayout.formatEnum(role)
                        + ", but opening a round needs OPERATOR or ADMIN");
            }
            while (true) {
                int exitStatus = runner.openDueRounds(Instant.now());
                if (once) {
                    return exitStatus;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    @Command(name = "list", description = "Check a template, and print its next rounds. It contacts no replica.")
    static final class ListCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "A template in JSON.")
        Path file = Path.of("");

        @Option(
                names = "--from",
                paramLabel = "TIME",
                description = "Omit the rounds that have closed by then. Default: now.")
        String from = "+0s";

        @Option(
                names = "--within",
                paramLabel = "DURATION",
                description = "Omit the rounds that open later than this after it. Default: 7d.")
        Duration horizon = Duration.ofDays(7);

        @Mixin
        TimeOptions times = new TimeOptions();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            if (horizon.toDays() > 366) {
                throw InputErrors.create("--within must be at most 366d, but is " + horizon.toDays() + "d");
            }
            Instant start = Instant.ofEpochMilli(times.resolveMillis("--from", from));
            var table = new Table("ROUND", "OPENS", "DEADLINE", "WINDOW");
            for (RoundSchedule.Occurrence round :
                    RoundSchedule.read(file).listOccurrences(start, start.plus(horizon))) {
                table.addRow(
                        round.name(),
                        round.opensAt(),
                        round.getDeadline(),
                        Text.formatWindow(round.terms().getWindow()));
            }
            table.print(spec.commandLine().getOut());
            return ExitStatus.SUCCESS;
        }
    }
}
