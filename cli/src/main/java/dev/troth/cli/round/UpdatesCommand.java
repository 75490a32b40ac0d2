package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.RoundFeed;
import dev.troth.client.TrothClient;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.proto.Window;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code troth updates}. */
@Command(name = "updates", description = "Print the round feed: the open rounds, then openings and outcomes.")
public final class UpdatesCommand extends ClientCommand {
    private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);

    enum Kind {
        OPENING,
        OUTCOME
    }

    @Option(
            names = "--home",
            paramLabel = "ORGANIZATION",
            converter = EmptyValues.NonEmptyNameConverter.class,
            description = "Only this home's rounds.")
    String homeId = "";

    @Option(
            names = "--product",
            paramLabel = "PRODUCT",
            converter = EmptyValues.NonEmptyNameConverter.class,
            description = "Only rounds for this product.")
    String product = "";

    @Option(
            names = "--window",
            paramLabel = "WINDOW",
            description = "Only rounds whose window overlaps START/END or START/DURATION.")
    @Nullable
    String window;

    @Option(names = "--kind", paramLabel = "KIND", description = "Only opening, or only outcome.")
    @Nullable
    Kind kind;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Resume after an earlier run. 'now' omits the open rounds, and 0 prints the whole history.")
    String cursor = "";

    @Option(names = "--follow", description = "Keep waiting for new updates.")
    boolean follow;

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected int execute(TrothClient client) {
        requireKnownHome(client);
        RoundFeed feed = new RoundFeed(client, createRequest());
        // A later run would resolve "now" again, and skip the updates in between.
        try (var hint = new ResumeHint(getErr(), cursor.equals("now") ? null : cursor)) {
            boolean hasMore = true;
            while (hasMore || follow) {
                // The hint gets a position before the first wait.
                hasMore = feed.poll(
                        follow && feed.hasPosition() ? FOLLOW_WAIT : Duration.ZERO,
                        update -> print(update, out -> out.println(describe(update))));
                // After a write error, the feed's cursor would skip the updates that were not printed.
                if (getOut().checkError()) {
                    break;
                }
                hint.setCursor(feed.getCursor());
            }
        }
        return ExitStatus.SUCCESS;
    }

    private void requireKnownHome(TrothClient client) {
        if (!homeId.isEmpty()
                && TrothClient.await(client.getFederation()).getOrganizationsList().stream()
                        .noneMatch(organization -> organization.getId().equals(homeId))) {
            throw InputErrors.create("--home=" + InputErrors.quote(homeId) + " is not in the federation");
        }
    }

    private ListRoundUpdatesRequest createRequest() {
        var request = ListRoundUpdatesRequest.newBuilder()
                .setAfter(cursor)
                .setHome(homeId)
                .setProduct(product);
        if (window != null) {
            Window resolved = times.resolveWindow("--window", window);
            request.setWindowStartMillis(resolved.getStartMillis()).setWindowEndMillis(resolved.getEndMillis());
        }
        if (kind != null) {
            request.setKind(
                    kind == Kind.OPENING
                            ? RoundUpdateKind.ROUND_UPDATE_KIND_OPENING
                            : RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME);
        }
        return request.build();
    }

    private static String describe(RoundUpdate update) {
        String detail = switch (update.getStatus()) {
            case ROUND_STATUS_FINALIZED -> formatPower(update.getCommittedKw()) + " committed";
            case ROUND_STATUS_ABANDONED -> RoundText.ABANDONMENT;
            case ROUND_STATUS_ABORTED -> formatEnum(update.getAbortReason());
            default ->
                "%s of %s during %s, deadline %s"
                        .formatted(
                                formatPower(update.getTerms().getTargetKw()),
                                update.getTerms().getProduct(),
                                Text.formatWindow(update.getTerms().getWindow()),
                                Times.formatTime(update.getTerms().getDeadlineMillis()));
        };
        return Text.sanitize(update.getId() + " " + formatEnum(update.getStatus()) + ": " + detail);
    }
}
