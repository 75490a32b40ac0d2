package dev.troth.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.FileBackedOutputStream;
import dev.troth.audit.history.HistoryQueries;
import dev.troth.audit.history.IndexedLog;
import dev.troth.cli.common.TimeOptions;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth history}. */
@Command(
        name = "history",
        description = "Index an organization's log, search its rounds and pledges, and report a month.",
        subcommands = {
            UpdateHistoryCommand.class,
            HistoryCommand.Rounds.class,
            HistoryCommand.Pledges.class,
            HistoryCommand.Report.class
        })
public final class HistoryCommand {
    private static final String DURING_DESCRIPTION = "Only delivery windows that overlap START/END or START/DURATION.";
    private static final String RESOURCE_DESCRIPTION = "Only this resource, by its name or id.";

    /** A larger result goes through a private temporary file. */
    private static final int MAX_MEMORY_BUFFER_BYTES = 64 << 20;

    /** Prints CSV, and says on standard error how far the index reaches. */
    abstract static class Query extends VerifyingCommand {
        @Parameters(paramLabel = "INDEX", description = "The index file.")
        Path indexFile = Path.of("");

        @Mixin
        TimeOptions times = new TimeOptions();

        abstract void writeRows(HistoryQueries queries, Appendable output);

        /** Prints only after it has closed the index, because a reader that pauses would keep an update from committing. */
        @Override
        final void execute() throws IOException {
            var buffer = new FileBackedOutputStream(MAX_MEMORY_BUFFER_BYTES);
            try {
                IndexedLog log;
                try (var queries = new HistoryQueries(indexFile.toRealPath());
                        var rows = new BufferedWriter(new OutputStreamWriter(buffer, UTF_8))) {
                    writeRows(queries, rows);
                    log = queries.getLog();
                }
                buffer.asByteSource().asCharSource(UTF_8).copyTo(getOut());
                getOut().flush();
                getErr().println("troth: " + log.describe());
            } finally {
                buffer.reset();
            }
        }

        final @Nullable Window resolvePeriod(@Nullable String text) {
            Window period = text == null ? null : times.resolveWindow("--during", text);
            if (period != null && period.getEndMillis() <= period.getStartMillis()) {
                throw InputErrors.create("--during=" + text + " must end after it starts");
            }
            return period;
        }

        static @Nullable String resolveResourceId(HistoryQueries queries, @Nullable String text) {
            if (text == null) {
                return null;
            }
            String organizationId = queries.getLog().manifest().getOrganizationId();
            String id = text.contains(":") ? text : Identifiers.join(organizationId, text);
            if (!Identifiers.isValidId(id) || !Identifiers.getOrganizationId(id).equals(organizationId)) {
                throw InputErrors.createMismatch("--resource", "a resource of " + organizationId, text);
            }
            return id;
        }
    }

    @Command(name = "rounds", description = "Print the rounds that were announced to the organization, as CSV.")
    static final class Rounds extends Query {
        enum Status {
            OPEN,
            FINALIZED,
            ABORTED,
            ABANDONED
        }

        @Option(names = "--during", paramLabel = "PERIOD", description = DURING_DESCRIPTION)
        @Nullable
        String period;

        @Option(
                names = "--status",
                paramLabel = "STATUS",
                description = "${COMPLETION-CANDIDATES}. OPEN is any undecided round.")
        @Nullable
        Status status;

        @Option(names = "--name", paramLabel = "TEXT", description = "Only ids that contain TEXT, in either case.")
        @Nullable
        String idPart;

        @Override
        void writeRows(HistoryQueries queries, Appendable output) {
            queries.writeRounds(
                    resolvePeriod(period),
                    status == null ? null : RoundStatus.valueOf("ROUND_STATUS_" + status),
                    idPart,
                    output);
        }
    }

    @Command(name = "pledges", description = "Print the organization's own pledges, as CSV.")
    static final class Pledges extends Query {
        @Option(names = "--during", paramLabel = "PERIOD", description = DURING_DESCRIPTION)
        @Nullable
        String period;

        @Option(names = "--resource", paramLabel = "RESOURCE", description = RESOURCE_DESCRIPTION)
        @Nullable
        String resource;

        @Override
        void writeRows(HistoryQueries queries, Appendable output) {
            queries.writePledges(resolvePeriod(period), resolveResourceId(queries, resource), output);
        }
    }

    @Command(name = "report", description = "Print a month's commitments, prices, declines and deliveries, as CSV.")
    static final class Report extends Query {
        @Option(names = "--month", paramLabel = "YYYY-MM", required = true, description = "A month in --time-zone.")
        String month = "";

        @Option(names = "--resource", paramLabel = "RESOURCE", description = RESOURCE_DESCRIPTION)
        @Nullable
        String resource;

        @Override
        void writeRows(HistoryQueries queries, Appendable output) {
            queries.writeReport(times.resolveMonth("--month", month), resolveResourceId(queries, resource), output);
        }
    }
}
