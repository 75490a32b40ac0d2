package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.DeclineFailure;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeclineResourceResponse;
import dev.troth.proto.Resource;
import dev.troth.proto.RestoreResourceRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth outage}. */
@Command(name = "outage", description = "End everything that a resource has in a window, and refuse new pledges there.")
public final class OutageCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "RESOURCE")
    Reference resource = Reference.UNSET;

    @Option(
            names = "--window",
            paramLabel = "START/END",
            required = true,
            description = "END is a time or a duration: +0s/4h.")
    String window = "";

    @Option(names = "--reason", paramLabel = "TEXT", description = "Logged with each decline.")
    String reason = "";

    @Option(names = "--end", description = "End an outage instead: admit pledges in the window again.")
    boolean endsOutage;

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected Reference getSubject() {
        return resource;
    }

    @Override
    protected int execute(TrothClient client) {
        String name = resolveOwnName(resource);
        Window resolvedWindow = times.resolveEffectiveWindow("--window", window);
        if (endsOutage) {
            endOutage(client, name, resolvedWindow);
        } else {
            reportOutage(client, name, resolvedWindow);
        }
        return ExitStatus.SUCCESS;
    }

    private void endOutage(TrothClient client, String name, Window resolvedWindow) {
        Resource restored = await(client.restoreResource(RestoreResourceRequest.newBuilder()
                .setName(name)
                .setWindow(resolvedWindow)
                .build()));
        print(
                restored,
                out -> out.println(restored.getId() + " has " + formatPower(restored.getFreeKw()) + " free during "
                        + Text.formatWindow(resolvedWindow)));
    }

    private void reportOutage(TrothClient client, String name, Window resolvedWindow) {
        var request = DeclineResourceRequest.newBuilder()
                .setName(name)
                .setWindow(resolvedWindow)
                .setReason(reason)
                .build();
        Set<String> failedIds = new HashSet<>();
        boolean continues = true;
        while (continues) {
            DeclineResourceResponse response = await(client.declineResource(request));
            boolean hasNewFailure = failedIds.addAll(response.getFailuresList().stream()
                    .map(DeclineFailure::getPledgeId)
                    .toList());
            // A pledge that fails must not keep the later ones in force, so only a repeat without progress ends the
            // loop.
            continues = response.getHasMore()
                    && (response.getDeclinedCount() + response.getWithdrawnCount() > 0 || hasNewFailure);
            print(response, out -> printResponse(response, out));
            if (!continues && response.getFailuresCount() > 0) {
                throw new ApiException(response.getFailures(0).getError());
            }
        }
    }

    private static void printResponse(DeclineResourceResponse response, PrintWriter out) {
        response.getDeclinedList().forEach(id -> out.println(id + " is DECLINED"));
        response.getWithdrawnList().forEach(id -> out.println(id + " is WITHDRAWN"));
        for (DeclineFailure failure : response.getFailuresList()) {
            String subject = failure.getPledgeId().isEmpty() ? "A new pledge" : failure.getPledgeId();
            out.println(Text.sanitize(
                    subject + " MAY STILL COUNT: " + failure.getError().getMessage()));
        }
        if (response.getFailuresCount() == 0 && !response.getHasMore()) {
            out.println("Nothing remains in the window. "
                    + (response.getUnavailable()
                            ? "New pledges there are refused; --end admits them again."
                            : "New pledges are still admitted, because the replica runs an older release."));
        }
    }
}
