package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.protocol.json.Json;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth effects}. */
@Command(
        name = "effects",
        description = "Print the effect feed: what this organization's resources must deliver, and notices.")
public final class EffectsCommand extends ClientCommand {
    private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);

    @Option(names = "--resource", paramLabel = "RESOURCE", description = "Only this resource's effects.")
    @Nullable
    Reference resource;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Resume after an earlier run.")
    String cursor = "";

    @Option(names = "--follow", description = "Keep waiting for new effects.")
    boolean follow;

    @Override
    protected @Nullable Reference getSubject() {
        return resource;
    }

    @Override
    protected int execute(TrothClient client) {
        try (var hint = new ResumeHint(getErr(), cursor)) {
            printFeed(client, hint);
        }
        return ExitStatus.SUCCESS;
    }

    private void printFeed(TrothClient client, ResumeHint hint) {
        var request = ListEffectsRequest.newBuilder()
                .setResource(resource == null ? "" : resolveId(resource))
                .setWaitMillis(follow ? FOLLOW_WAIT.toMillis() : 0);
        String nextCursor = cursor;
        do {
            // After a write error the loop ends, because nextCursor would skip the entries that were not printed.
            hint.setCursor(nextCursor);
            ListEffectsResponse page =
                    await(client.listEffects(request.setAfter(nextCursor).build()));
            for (Effect effect : page.getEffectsList()) {
                print(effect, out -> out.println(describe(effect)));
            }
            for (EffectNotice notice : page.getNoticesList()) {
                // The wrapper keeps a script from reading a notice's kw and window as those of an effect.
                getOut().println(json ? "{\"notice\":" + Json.print(notice) + "}" : describe(notice));
            }
            nextCursor = page.getNextCursor();
        } while (!getOut().checkError() && (follow || !nextCursor.equals(request.getAfter())));
    }

    private static String describe(EffectNotice notice) {
        String explanation = switch (notice.getReason()) {
            case NOTICE_REASON_DECLINED -> "it was declined, so do not deliver it";
            case NOTICE_REASON_EXPIRED -> "its window had ended, so do not deliver it";
            case NOTICE_REASON_CONDITION_LOST -> "its condition no longer holds";
            case NOTICE_REASON_TARGET_LOST -> "its round is below the target";
            case NOTICE_REASON_UNSPECIFIED, UNRECOGNIZED -> "reason=" + notice.getReasonValue();
        };
        // remaining_kw omits the declines that the home has not answered, such as the one in this notice.
        return Text.sanitize("NOTICE about %s on %s: %s; %s has at most %s, target %s"
                .formatted(
                        notice.getEffectId(),
                        notice.getResource(),
                        explanation,
                        notice.getRoundId(),
                        formatPower(notice.getRemainingKw()),
                        formatPower(notice.getTargetKw())));
    }

    private static String describe(Effect effect) {
        return Text.sanitize("%s: %s delivers %s during %s for %s%s"
                .formatted(
                        effect.getId(),
                        effect.getResource(),
                        formatPower(effect.getKw()),
                        Text.formatWindow(effect.getWindow()),
                        effect.getRoundId(),
                        effect.getLate() ? " (late)" : ""));
    }
}
