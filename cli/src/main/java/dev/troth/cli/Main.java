package dev.troth.cli;

import dev.troth.cli.admin.BackupCommand;
import dev.troth.cli.admin.FederationCommand;
import dev.troth.cli.admin.OrganizationCommand;
import dev.troth.cli.admin.ReplicaCommand;
import dev.troth.cli.admin.TokenCommand;
import dev.troth.cli.audit.AuditCommand;
import dev.troth.cli.audit.HistoryCommand;
import dev.troth.cli.cluster.ClusterCommand;
import dev.troth.cli.cluster.NodeCommand;
import dev.troth.cli.common.Durations;
import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.cli.day.BidCommand;
import dev.troth.cli.demo.DemoCommand;
import dev.troth.cli.openadr.OpenAdrCommand;
import dev.troth.cli.registry.RegistryCommands;
import dev.troth.cli.relay.RelayCommand;
import dev.troth.cli.resource.MeterCommand;
import dev.troth.cli.resource.ResourceCommand;
import dev.troth.cli.round.CancelCommand;
import dev.troth.cli.round.EffectsCommand;
import dev.troth.cli.round.EndCommand;
import dev.troth.cli.round.OpenCommand;
import dev.troth.cli.round.OutageCommand;
import dev.troth.cli.round.PledgeCommand;
import dev.troth.cli.round.ReportCommand;
import dev.troth.cli.round.RespondCommand;
import dev.troth.cli.round.RoundsCommand;
import dev.troth.cli.round.ShowCommand;
import dev.troth.cli.round.UpdatesCommand;
import dev.troth.cli.round.WatchCommand;
import dev.troth.cli.round.WithdrawCommand;
import dev.troth.cli.schedule.ScheduleCommand;
import dev.troth.client.UnimplementedMethodException;
import dev.troth.client.UnknownResultException;
import dev.troth.core.rules.UnsupportedRulesException;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.store.StoreException;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.ReplicaAddress;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code troth} command. */
@Command(
        name = "troth",
        description = "Conditional pledges between organizations that take effect together or not at all.",
        versionProvider = VersionProvider.class)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            ResourceCommand.class,
            MeterCommand.class,
            OpenCommand.class,
            ScheduleCommand.class,
            PledgeCommand.class,
            BidCommand.class,
            WithdrawCommand.class,
            CancelCommand.class,
            EndCommand.class,
            ShowCommand.class,
            WatchCommand.class,
            RoundsCommand.class,
            UpdatesCommand.class,
            EffectsCommand.class,
            RespondCommand.class,
            ReportCommand.class,
            OutageCommand.class,
            OpenAdrCommand.class,
            RelayCommand.class,
            TokenCommand.class,
            AuditCommand.class,
            HistoryCommand.class,
            TestToolPlaceholder.Bench.class,
            TestToolPlaceholder.Simulate.class,
            OrganizationCommand.class,
            RegistryCommands.class,
            FederationCommand.class,
            ReplicaCommand.class,
            BackupCommand.class,
            HelpCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean versionRequested;

    private Main() {}

    public static void main(String[] args) {
        // The JVM replaces each byte of an argument that the locale's charset cannot decode.
        if (String.join("", args).contains("\uFFFD")) {
            System.err.println("troth: an argument is not valid in the locale's charset "
                    + System.getProperty("native.encoding") + "; use UTF-8 text and LC_ALL=C.UTF-8");
            System.exit(ExitStatus.USAGE);
        }
        Preloader preloader = new Preloader(List.of(args));
        // Describing every subcommand by reflection takes a third of a short command's time.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> args.length > 0
                        && type.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        CommandLine commandLine = createCommandLine(named.isEmpty() ? SUBCOMMANDS : named)
                // Picocli's writer hides the errors of System.out, and prints "?" for non-ASCII text in the C locale.
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setExecutionStrategy(parsed -> {
                    preloader.awaitCompletion();
                    return executeParsed(parsed);
                });
        int exitStatus = commandLine.execute(args);
        if (commandLine.getOut().checkError() && exitStatus == ExitStatus.SUCCESS) {
            System.err.println("troth: the command ran, but writing to standard output failed");
            exitStatus = ExitStatus.FAILURE;
        }
        System.exit(exitStatus);
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine commandLine = new CommandLine(new Main());
        subcommands.stream().map(TestToolPlaceholder::resolveCommand).forEach(commandLine::addSubcommand);
        return commandLine
                .registerConverter(Duration.class, Durations::parse)
                .registerConverter(ZoneId.class, TimeOptions::parseZone)
                .registerConverter(Reference.class, Reference::parse)
                .registerConverter(ReplicaAddress.class, Main::parseAddress)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setExecutionStrategy(Main::executeParsed)
                .setParameterExceptionHandler((error, _) -> reportUsageError(error))
                .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command.getErr()));
    }

    private static int executeParsed(ParseResult parsed) {
        EmptyValues.requireListItems(parsed);
        return new RunLast().execute(parsed);
    }

    private static ReplicaAddress parseAddress(String text) {
        try {
            return ReplicaAddress.parse(text);
        } catch (IllegalArgumentException | DeploymentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("troth: " + error.getMessage());
        if (UnmatchedArgumentException.printSuggestions(error, err)
                || command.getSubcommands().isEmpty()) {
            err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        } else {
            command.usage(err);
        }
        return ExitStatus.USAGE;
    }

    /** Prints expected failures as one message. Anything else is a defect, and keeps its stack trace. */
    private static int reportFailure(Throwable error, PrintWriter err) {
        switch (error) {
            case CompletionException e
            when e.getCause() instanceof RuntimeException cause -> {
                return reportFailure(cause, err);
            }
            case UnknownResultException e -> {
                err.println("troth: " + Text.formatUnknownResult(e));
                return ExitStatus.UNKNOWN_RESULT;
            }
            case UnimplementedMethodException e -> {
                err.println("troth: the replicas run a release that is too old for this command; upgrade them, or use"
                        + " the troth command of their release ("
                        + Text.sanitize(e.getError().getMessage()) + ")");
                return ExitStatus.FAILURE;
            }
            case ApiException e -> {
                err.println("troth: " + Text.formatError(e.getError()));
                return e.getError().getRetryable() ? ExitStatus.UNKNOWN_RESULT : ExitStatus.FAILURE;
            }
            case DeploymentException _,
                    StoreException _,
                    UnsupportedRulesException _,
                    VerificationException _,
                    TypeConversionException _,
                    IllegalArgumentException _,
                    UncheckedIOException _ -> err.println("troth: " + error.getMessage());
            case FileSystemException e ->
                err.println("troth: " + e.getFile() + ": " + InputErrors.describeFileFailure(e));
            case IOException e -> err.println("troth: " + InputErrors.describeFileFailure(e));
            default -> error.printStackTrace(err);
        }
        return ExitStatus.FAILURE;
    }
}
