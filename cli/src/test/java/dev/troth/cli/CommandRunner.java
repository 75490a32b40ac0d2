package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;

/** Runs {@code troth} commands in this JVM against a cluster directory. Arguments are separated by single spaces. */
public record CommandRunner(Path clusterDirectory) {
    public record Result(int exitStatus, String out, String err) {}

    /** Returns the standard output of a command that must succeed. */
    public String succeed(String command) {
        Result result = run(command);
        assertThat(result.exitStatus()).as("%s printed %s", command, result).isZero();
        return result.out();
    }

    public Result run(String command) {
        return runExactly(command + " --dir " + clusterDirectory);
    }

    public static Result runExactly(String command) {
        var out = new StringWriter();
        var err = new StringWriter();
        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(command.split(" ", -1));
        return new Result(exitStatus, out.toString(), err.toString());
    }
}
