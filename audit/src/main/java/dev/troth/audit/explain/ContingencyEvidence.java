package dev.troth.audit.explain;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static java.util.Objects.requireNonNull;

import dev.troth.proto.Disposition;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.StandbyCall;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Times;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Adds a round's calls, releases and stand-down to its explanation. */
final class ContingencyEvidence {
    private final RoundExplanation.Builder explanation;
    private final Map<Integer, PledgeExplanation.Builder> acceptedByNumber;

    /** The owners of the pledges that the outcome committed or retained. */
    private final Set<String> ownerIds = new TreeSet<>();

    ContingencyEvidence(
            RoundExplanation.Builder explanation, Map<Integer, PledgeExplanation.Builder> acceptedByNumber) {
        this.explanation = explanation;
        this.acceptedByNumber = acceptedByNumber;
    }

    /** Requires that the pledges have the dispositions of a decision. */
    void applyEvent(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case DECIDED ->
                acceptedByNumber.values().stream()
                        .filter(pledge -> pledge.getCommittedKw() > 0 || pledge.getDisposition() == DISPOSITION_STANDBY)
                        .forEach(pledge -> ownerIds.add(Identifiers.getOrganizationId(pledge.getId())));
            case STANDBY_CALLED -> {
                StandbyCall call = event.getStandbyCalled();
                for (int position = 0; position < call.getNumbersCount(); position++) {
                    endStandby(
                                    call.getNumbers(position),
                                    DISPOSITION_COMMITTED,
                                    "it was called at " + Times.formatTime(timeMillis))
                            .setCalled(true)
                            .setCommittedKw(call.getCalledKw(position));
                    explanation.setCalledKw(explanation.getCalledKw() + call.getCalledKw(position));
                }
            }
            case STANDBY_RELEASED ->
                event.getStandbyReleased()
                        .getNumbersList()
                        .forEach(number -> endStandby(
                                number,
                                DISPOSITION_SURPLUS,
                                "it was released uncalled at " + Times.formatTime(timeMillis)));
            case DELIVERY_REPORTED ->
                requireNonNull(acceptedByNumber.get(event.getDeliveryReported().getNumber()))
                        .setDeliveredKwh(event.getDeliveryReported().getDeliveredKwh());
            case STOOD_DOWN ->
                explanation
                        .setStandDown(event.getStoodDown())
                        .clearStandDownUnconfirmed()
                        .addAllStandDownUnconfirmed(ownerIds);
            case STAND_DOWN_CONFIRMED -> {
                if (event.getStandDownConfirmed().getAtMillis()
                        == explanation.getStandDown().getAtMillis()) {
                    List<String> remainingIds = explanation.getStandDownUnconfirmedList().stream()
                            .filter(id -> !id.equals(event.getCause().getSender()))
                            .toList();
                    explanation.clearStandDownUnconfirmed().addAllStandDownUnconfirmed(remainingIds);
                }
            }
            default -> {}
        }
    }

    private PledgeExplanation.Builder endStandby(int number, Disposition disposition, String description) {
        PledgeExplanation.Builder pledge = requireNonNull(acceptedByNumber.get(number));
        return pledge.setDisposition(disposition).setReason(pledge.getReason() + "; " + description);
    }
}
