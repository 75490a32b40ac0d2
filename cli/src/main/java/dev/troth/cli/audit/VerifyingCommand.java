package dev.troth.cli.audit;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.ledger.VerificationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that exits with status 0 only if its input verifies. */
abstract class VerifyingCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    abstract void execute() throws VerificationException, IOException;

    @Override
    public final Integer call() throws IOException {
        try {
            execute();
            return ExitStatus.SUCCESS;
        } catch (VerificationException e) {
            getErr().println("INVALID: " + Text.sanitize(String.valueOf(e.getMessage())));
            return ExitStatus.FAILURE;
        } finally {
            getOut().flush();
        }
    }

    final PrintWriter getOut() {
        return spec.commandLine().getOut();
    }

    final PrintWriter getErr() {
        return spec.commandLine().getErr();
    }
}
