package dev.troth.cli;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Picocli's own help command takes only one word, and its {@code --help} collides with the inherited one. */
@Command(name = "help", description = "Show the help of a command.")
final class HelpCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli injects it.
    CommandSpec spec;

    @Parameters(paramLabel = "COMMAND", description = "Such as: resource import")
    List<String> words = List.of();

    @Override
    public Integer call() {
        String[] arguments = Stream.concat(words.stream(), Stream.of("--help")).toArray(String[]::new);
        return Main.createCommandLine().setOut(spec.commandLine().getOut()).execute(arguments);
    }
}
