package dev.troth.cli.audit;

import picocli.CommandLine.Command;

/** {@code troth audit}. */
@Command(
        name = "audit",
        description = "Export, verify and explain a round, or replay whole logs.",
        subcommands = {
            ExportCommand.class,
            VerifyCommand.class,
            ExplainCommand.class,
            ReplayCommand.class,
            CrossCheckCommand.class
        })
public final class AuditCommand {}
