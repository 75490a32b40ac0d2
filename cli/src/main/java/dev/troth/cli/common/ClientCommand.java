package dev.troth.cli.common;

import com.google.protobuf.MessageOrBuilder;
import dev.troth.client.TrothClient;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that makes requests to one organization and prints the result as text or JSON. */
public abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    protected ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Print the API's JSON, one object a line.")
    protected boolean json;

    @Spec
    CommandSpec spec = CommandSpec.create();

    private String organizationId = "";

    /** Returns the argument whose organization is asked when --organization is absent. */
    protected @Nullable Reference getSubject() {
        return null;
    }

    /** Throws a ParameterException for a rule between options that their annotations do not state. */
    protected void checkUsage(CommandLine commandLine) {}

    /** Returns the exit status. */
    protected abstract int execute(TrothClient client) throws Exception;

    @Override
    public final Integer call() throws Exception {
        checkUsage(spec.commandLine());
        Reference subject = getSubject();
        organizationId = connection.getOrganizationId(subject == null ? null : subject.organizationId());
        try (TrothClient client = connection.connect(organizationId)) {
            return execute(client);
        }
    }

    protected final String getOrganizationId() {
        return organizationId;
    }

    protected final String resolveId(Reference reference) {
        return reference.toId(organizationId);
    }

    /** Returns the name of something that must belong to the organization that this command asks. */
    protected final String resolveOwnName(Reference reference) {
        if (reference.organizationId() != null && !reference.organizationId().equals(organizationId)) {
            throw InputErrors.create(resolveId(reference) + " does not belong to organization=" + organizationId);
        }
        return reference.name();
    }

    protected final PrintWriter getOut() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter getErr() {
        return spec.commandLine().getErr();
    }

    protected final void print(MessageOrBuilder message, Consumer<PrintWriter> textPrinter) {
        if (json) {
            getOut().println(Json.print(message));
        } else {
            textPrinter.accept(getOut());
        }
    }
}
