package dev.troth.testkit.injector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Runs shell scripts. They get their values as environment variables, so that none needs quoting. */
record Shell(Map<String, String> variables) {
    /** Returns the standard output. */
    String run(String script) {
        return awaitOutput(start(script), script);
    }

    /**
     * Starts {@code change}, and returns the action that undoes it and reports a failure of either part. The shell undoes
     * the change when its standard input closes, so it also does if this process is killed.
     */
    Runnable apply(Change change) {
        String script = """
                undo() { %s
                }
                trap undo EXIT
                trap exit HUP INT TERM
                %s
                read -r _ || true
                """.formatted(change.undoScript(), change.applyScript());
        Process process = start(script);
        return () -> awaitOutput(process, script);
    }

    private Process start(String script) {
        var builder = new ProcessBuilder("sh", "-ec", script).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().putAll(variables);
        try {
            return builder.start();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot start sh", exception);
        }
    }

    private String awaitOutput(Process process, String script) {
        try {
            process.getOutputStream().close();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            int exitStatus = process.onExit().join().exitValue();
            if (exitStatus != 0) {
                throw new IllegalStateException(
                        "exit status " + exitStatus + " with " + variables + " from: " + script);
            }
            return output;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the output of: " + script, exception);
        }
    }

    record Change(String applyScript, String undoScript) {
        /** Applies and undoes this change before {@code next}. */
        Change followWith(Change next) {
            return new Change(applyScript + "\n" + next.applyScript, undoScript + "\n" + next.undoScript);
        }
    }
}
