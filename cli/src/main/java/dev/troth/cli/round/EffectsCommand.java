package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_EXPIRED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_UNSPECIFIED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_HOME_UNREACHABLE;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_UNACKNOWLEDGED;
import static dev.troth.proto.WarningReason.WARNING_REASON_UNSPECIFIED;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Json;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth effects}. */
@Command(
        name = "effects",
        description = "Print the effect feed: what this organization's resources must deliver, notices and warnings.")
public final class EffectsCommand extends ClientCommand {
    private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);

    @Option(names = "--resource", paramLabel = "RESOURCE", description = "Only this resource's effects.")
    @Nullable
    Reference resource;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Resume after an earlier run.")
    String cursor = "";

    @Option(names = "--follow", description = "Keep waiting for new effects.")
    boolean follow;

    @Option(names = "--active", description = "Only the effects that are still to be delivered.")
    boolean active;

    @Option(
            names = "--include-warnings",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Print warnings too, which is the default.")
    boolean includeWarnings;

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
                .setActive(active)
                .setIncludeWarnings(includeWarnings && !active)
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
            for (EffectWarning warning : page.getWarningsList()) {
                getOut().println(json ? "{\"warning\":" + Json.print(warning) + "}" : describe(warning));
            }
            nextCursor = page.getNextCursor();
        } while (!getOut().checkError() && (follow || !nextCursor.equals(request.getAfter())));
    }

    private static String describe(EffectNotice notice) {
        String explanation = switch (notice.getReason()) {
            case NOTICE_REASON_DECLINED ->
                (notice.getCause() == DeclineCause.DECLINE_CAUSE_STAND_DOWN
                                ? "its round stood down"
                                : "it was declined")
                        + (notice.getDeclineReason().isEmpty() ? "" : " (" + notice.getDeclineReason() + ")")
                        + ", so do not deliver it";
            case NOTICE_REASON_EXPIRED -> "its window had ended, so do not deliver it";
            case NOTICE_REASON_CONDITION_LOST -> "its condition no longer holds";
            // With the other reasons, remaining_kw can be only a bound.
            case NOTICE_REASON_TARGET_LOST ->
                "its round is below the target, with " + formatPower(notice.getRemainingKw()) + " of "
                        + formatPower(notice.getTargetKw());
            case NOTICE_REASON_UNSPECIFIED, UNRECOGNIZED -> "reason=" + notice.getReasonValue();
        };
        return Text.sanitize("NOTICE about %s on %s: %s; round %s"
                .formatted(notice.getEffectId(), notice.getResource(), explanation, notice.getRoundId()));
    }

    private static String describe(EffectWarning warning) {
        String explanation = switch (warning.getReason()) {
            case WARNING_REASON_PARTLY_ABANDONED ->
                "another organization has retired the round's home, and its pledges get no effect";
            case WARNING_REASON_HOME_UNREACHABLE -> "the round's home does not answer, so no notice can arrive";
            case WARNING_REASON_UNACKNOWLEDGED ->
                "its acknowledgement is missing or has expired, or its home cannot reach this organization";
            case WARNING_REASON_CONDITION_AT_RISK -> "its condition needs an effect that is not assured";
            case WARNING_REASON_TARGET_AT_RISK -> "its round needs an effect that is not assured";
            case WARNING_REASON_CLEARED -> "cleared, the previous warning no longer applies";
            case WARNING_REASON_STAND_DOWN ->
                warning.getStandDownAtMillis() <= warning.getWindow().getStartMillis()
                        ? "its round stands down before it starts, so do not deliver it"
                        : "it ends early";
            case WARNING_REASON_UNSPECIFIED, UNRECOGNIZED -> "reason=" + warning.getReasonValue();
        };
        return Text.sanitize("WARNING about %s on %s: %s; round %s%s%s%s"
                .formatted(
                        warning.getEffectId(),
                        warning.getResource(),
                        explanation,
                        warning.getRoundId(),
                        warning.hasAssuredKw()
                                ? " has " + formatPower(warning.getAssuredKw()) + " assured, target "
                                        + formatPower(warning.getTargetKw())
                                : "",
                        warning.getUnconfirmedOrganizationsCount() == 0
                                ? ""
                                : "; unconfirmed: " + String.join(", ", warning.getUnconfirmedOrganizationsList()),
                        warning.getStandDownAtMillis() == 0
                                ? ""
                                : "; stand-down at " + Instant.ofEpochMilli(warning.getStandDownAtMillis())));
    }

    private static String describe(Effect effect) {
        Window.Builder delivery = effect.getWindow().toBuilder();
        if (effect.getStandDownAtMillis() > delivery.getStartMillis()) {
            delivery.setEndMillis(Math.min(effect.getStandDownAtMillis(), delivery.getEndMillis()));
        }
        return Text.sanitize("%s: %s delivers %s during %s for %s%s%s%s"
                .formatted(
                        effect.getId(),
                        effect.getResource(),
                        formatPower(effect.getKw()),
                        Text.formatWindow(delivery.build()),
                        effect.getRoundId(),
                        effect.getPricePerMwh() == 0 ? "" : " at " + effect.getPricePerMwh() + " per MWh",
                        effect.getLate() ? " (late)" : "",
                        effect.getStandDownAtMillis() == 0
                                ? ""
                                : "; STAND-DOWN at " + Instant.ofEpochMilli(effect.getStandDownAtMillis())));
    }
}
