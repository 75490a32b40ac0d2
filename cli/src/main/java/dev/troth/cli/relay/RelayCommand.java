package dev.troth.cli.relay;

import dev.troth.cli.common.ConnectionOptions;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.TrustManagers;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code troth relay}. */
@Command(
        name = "relay",
        description = "Post effects, notices and warnings to a webhook endpoint: signed, in order and at least once.")
public final class RelayCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--endpoint", paramLabel = "URL", required = true, description = "Receives the POST requests.")
    URI endpointUrl = URI.create("");

    @Option(
            names = "--endpoint-ca",
            paramLabel = "FILE",
            description = "The endpoint's CA certificates, as PEM. Default: the public CAs.")
    @Nullable
    Path caFile;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            required = true,
            description = "Signing secrets, one a line: whsec_ and 24 to 64 bytes in base64.")
    Path secretFile = Path.of("");

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            required = true,
            description = "Stores the position. Without the file, the feed is posted from its start.")
    Path cursorPath = Path.of("");

    @Option(names = "--resource", paramLabel = "RESOURCE", description = "Only this resource's entries.")
    @Nullable
    Reference resource;

    @Option(names = "--once", description = "Exit at the end of the feed, instead of waiting for new entries.")
    boolean once;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
        String organizationId = connection.getOrganizationId(resource == null ? null : resource.organizationId());
        String resourceId = resource == null ? "" : resource.toId(organizationId);
        try (HttpClient httpClient = createHttpClient()) {
            var endpoint =
                    new WebhookEndpoint(httpClient, endpointUrl, new WebhookSigner(secretFile), this::printWarning);
            try (var cursorFile = new CursorFile(cursorPath, resourceId.isEmpty() ? organizationId : resourceId);
                    TrothClient client = connection.connect(organizationId)) {
                new Relay(
                                request -> TrothClient.await(client.listEffects(request)),
                                resourceId,
                                endpoint,
                                cursorFile,
                                this::printWarning)
                        .postFeed(!once);
            }
        }
        return ExitStatus.SUCCESS;
    }

    private HttpClient createHttpClient() throws IOException {
        // One request is in flight at a time, and some servers refuse the upgrade of a plain connection to HTTP/2.
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (caFile != null) {
            try {
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(
                        null, new TrustManager[] {TrustManagers.createTrustManager(ConfigFiles.read(caFile))}, null);
                builder.sslContext(context);
            } catch (GeneralSecurityException exception) {
                throw InputErrors.create(
                        "--endpoint-ca " + caFile + " is no PEM certificate: " + exception.getMessage());
            }
        }
        return builder.build();
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println(Instant.now() + " " + Text.sanitize(message));
        spec.commandLine().getErr().flush();
    }
}
