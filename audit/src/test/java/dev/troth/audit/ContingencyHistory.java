package dev.troth.audit;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.Escrow;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import java.util.List;

/** A deterministic history with standby calls, a warning, stand-downs, delivery reports and a deleted resource. */
final class ContingencyHistory extends ScriptedHistory {
    static final String COVERED_ROUND = "a:covered";
    static final String SILENT_ROUND = "a:silent";

    private ContingencyHistory(Rules rules) {
        super(rules, _ -> {});
    }

    static ContingencyHistory run() {
        return run(Rules.VERSION_4);
    }

    static ContingencyHistory run(Rules rules) {
        ContingencyHistory history = new ContingencyHistory(rules);
        for (ScriptedOrganization organization : history.organizations) {
            organization.start(history.getFederation(), history.timeMillis);
            history.execute(organization, createResource("plant"), createResource("spare"));
        }
        history.coverATrip();
        history.standDownAfterSilence();
        history.deliverAndEnd();
        return history;
    }

    private void coverATrip() {
        openRound(a, COVERED_ROUND, createRoundTerms(10_000, 2).setMaxKw(60).setStandbyKw(80));
        execute(b, createPledge(COVERED_ROUND, "tripped", createTerms("b:plant", 40)));
        for (int price : List.of(5, 9)) {
            execute(
                    c,
                    createPledge(
                            COVERED_ROUND,
                            "standby-" + price,
                            createTerms("c:plant", 40)
                                    .setEscrow(Escrow.ESCROW_SHARED)
                                    .setPricePerMwh(price)
                                    .setStandby(true)));
        }
        deliverMessages();
        skipTo(10_000);
        execute(b, DeliveryHistory.createDecline("b:tripped"));
        deliverMessages();
        execute(
                c,
                Command.newBuilder()
                        .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                .setEffectId("c:standby-5")
                                .setResponse(EFFECT_RESPONSE_ACKNOWLEDGED)));
        deliverMessages();
    }

    private void standDownAfterSilence() {
        openRound(a, SILENT_ROUND, createRoundTerms(20_000, 3).setRequiredKw(40).setAcknowledgeWithinMillis(30_000));
        execute(b, createPledge(SILENT_ROUND, "silent", createTerms("b:plant", 40)));
        deliverMessages();
        skipTo(20_000);
        isolated.add(b);
        for (long offsetMillis = 21_000; offsetMillis <= 90_000; offsetMillis += 1_000) {
            skipTo(offsetMillis);
        }
        isolated.clear();
        deliverMessages();
    }

    private void deliverAndEnd() {
        skipTo(2 * HOUR_MILLIS + 60_000);
        execute(
                a,
                Command.newBuilder()
                        .setEndRound(EndRoundRequest.newBuilder()
                                .setRoundId(COVERED_ROUND)
                                .setReason("the line is back")));
        deliverMessages();
        for (int version = 0; version < 2; version++) {
            execute(
                    c,
                    Command.newBuilder()
                            .setReportDelivery(ReportDeliveryRequest.newBuilder()
                                    .setEffectId("c:standby-5")
                                    .setDeliveredKwh(2 - version)
                                    .setIfVersion(version)));
        }
        execute(
                c,
                Command.newBuilder()
                        .setDeleteResource(DeleteResourceRequest.newBuilder()
                                .setName("spare")
                                .setIfVersion(1)));
        skipTo(5 * HOUR_MILLIS);
    }

    private static RoundTerms.Builder createRoundTerms(long deadlineOffsetMillis, int startHour) {
        return RoundTerms.newBuilder()
                .setTargetKw(40)
                .setDeadlineMillis(START_MILLIS + deadlineOffsetMillis)
                .setWindow(createWindow(startHour, startHour + 1));
    }
}
