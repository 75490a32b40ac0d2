package dev.troth.cli.admin;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.FederationOptions;
import dev.troth.node.deployment.ArchiveBackup;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.proto.ExtractedMessages;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth backup extract-messages}. */
@Command(
        name = "extract-messages",
        description = "Write what a lost organization had certified for each peer, and the peer had not acknowledged.")
final class ExtractMessagesCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP_DIRECTORY")
    Path backupDirectory = Path.of("");

    @Option(
            names = "--output",
            paramLabel = "DIRECTORY",
            required = true,
            description = "A new directory. It gets RECEIVER.json for each peer.")
    Path outputDirectory = Path.of("");

    @Mixin
    FederationOptions federation = new FederationOptions();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() {
        List<ExtractedMessages> extracted = ArchiveBackup.extractMessages(backupDirectory, federation.readFederation());
        ConfigFiles.createEmptyDirectory(outputDirectory);
        for (ExtractedMessages messages : extracted) {
            ConfigFiles.writePrivate(
                    outputDirectory.resolve(messages.getReceiver() + ".json"), Json.print(messages) + "\n");
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote %d files to %s. Give each organization only its own.%n",
                        extracted.size(), outputDirectory);
        return ExitStatus.SUCCESS;
    }
}
