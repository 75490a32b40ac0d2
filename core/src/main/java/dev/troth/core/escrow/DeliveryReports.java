package dev.troth.core.escrow;

import static dev.troth.core.escrow.CommandDecision.changePledge;
import static dev.troth.core.escrow.CommandDecision.refuse;
import static dev.troth.core.escrow.CommandDecision.reply;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;

import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.proto.Caller;
import dev.troth.proto.DeliveryReported;
import dev.troth.proto.ReportDeliveryRequest;
import java.time.Instant;
import java.util.function.Predicate;

/** Decides the command that reports or corrects the energy that an effect delivered. */
final class DeliveryReports {
    /** Bounds the events that one pledge adds to its home's log. */
    private static final int MAX_REPORT_COUNT = 100;

    private DeliveryReports() {}

    static CommandDecision decideReport(
            Caller caller,
            ReportDeliveryRequest request,
            Participation round,
            OwnPledge pledge,
            BlockContext block,
            Predicate<String> isDisconnectedHome) {
        if (!round.getRules().has(Feature.CONTINGENCIES)) {
            return refuseState(
                    request,
                    "is in a round of rules_version=" + round.getRules().getVersion()
                            + ", which has no delivery reports");
        }
        if (block.timeMillis() < pledge.getWindow().getStartMillis()) {
            return refuseState(
                    request,
                    "has not begun: window.start="
                            + Instant.ofEpochMilli(pledge.getWindow().getStartMillis()));
        }
        int version = pledge.getDetails().getDeliveryVersion();
        if (version > 0 && pledge.getDetails().getDeliveredKwh() == request.getDeliveredKwh()) {
            return reply(pledge.toView());
        }
        if (block.rules().has(Feature.REFUSED_UNSENDABLE_REPORTS) && isDisconnectedHome.test(round.getHomeId())) {
            return refuseState(
                    request,
                    "cannot be reported to its home, " + round.getHomeId()
                            + ", because that is retired or this organization has left");
        }
        if (request.getIfVersion() != version) {
            return refuseState(
                    request,
                    "has delivery_version=" + version + ", but if_version="
                            + Integer.toUnsignedString(request.getIfVersion()));
        }
        if (version == MAX_REPORT_COUNT) {
            return refuseState(request, "has reached the limit of " + MAX_REPORT_COUNT + " reports");
        }
        return changePledge(
                round,
                pledge,
                new PledgeEvent.Delivered(DeliveryReported.newBuilder()
                        .setDeliveredKwh(request.getDeliveredKwh())
                        .setSubject(caller.getSubject())
                        .build()));
    }

    private static CommandDecision refuseState(ReportDeliveryRequest request, String problem) {
        return refuse(ERROR_CODE_INVALID_STATE, "effect_id=" + request.getEffectId() + " " + problem);
    }
}
