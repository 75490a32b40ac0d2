package dev.troth.core.round;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.Limits;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.DeliveryReport;
import dev.troth.proto.Disposition;

/** The totals of the last delivery report of each pledge of a round. */
record Deliveries(long totalKwh, int pledgeCount) {
    static final Deliveries NONE = new Deliveries(0, 0);

    static DeliveryReport checkReport(RoundActor round, int index, DeliveryReport report)
            throws InvalidMessageException {
        if (!round.getRules().has(Feature.CONTINGENCIES)
                || round.getDisposition(index) != Disposition.DISPOSITION_COMMITTED
                || report.getDeliveredKwh() < 0
                || report.getDeliveredKwh() > Limits.MAX_DELIVERED_KWH) {
            throw new InvalidMessageException(
                    "pledge number=" + report.getNumber() + " cannot have delivered_kwh=" + report.getDeliveredKwh());
        }
        return report;
    }

    /** Stores {@code report} with its pledge, and returns the new totals. */
    Deliveries applyReport(AcceptedPledges pledges, DeliveryReport report) {
        int index = report.getNumber() - 1;
        AcceptedPledgeState previous = pledges.getState(index);
        pledges.updateState(index, state -> state.setDeliveredKwh(report.getDeliveredKwh()));
        return new Deliveries(
                totalKwh + report.getDeliveredKwh() - previous.getDeliveredKwh(),
                pledgeCount + (previous.hasDeliveredKwh() ? 0 : 1));
    }
}
