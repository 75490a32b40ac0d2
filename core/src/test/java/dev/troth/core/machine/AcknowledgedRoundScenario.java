package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;

import dev.troth.core.rules.Rules;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Event;
import dev.troth.proto.OwnerReachabilityChanged;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.WarningReason;
import java.util.List;

/** East pledges 400 kW, west 200 kW that require east's, and the home 200 kW. All three acknowledge. */
class AcknowledgedRoundScenario extends Scenario {
    static final String ROUND_ID = "home:r";
    static final long WINDOW_START = START + HOUR;
    static final long DETECTION_MILLIS = 12_000;

    AcknowledgedRoundScenario(Rules initialRules) {
        super(initialRules);
    }

    void cutOffEastInTheWindow() {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(WINDOW_START);
        federation.isolate("east", WINDOW_START + 60_000);
        federation.runFor(DETECTION_MILLIS);
    }

    void finalizeAndAcknowledge(RoundTerms.Builder terms) {
        putResources(400, "home:plant", "east:plant", "west:plant");
        openRound(ROUND_ID, terms);
        submitAccepted(ROUND_ID, "p", createFirm("east:plant", 400));
        submitAccepted(ROUND_ID, "p", createFirm("west:plant", 200).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND_ID, "p", createFirm("home:plant", 200));
        federation.runUntil(DEADLINE + 1_000);
        for (String id : List.of("home", "east", "west")) {
            federation.execute(id, AGENT, createResponse(id + ":p", EFFECT_RESPONSE_ACKNOWLEDGED));
        }
    }

    static RoundEvent createChange(String ownerId) {
        return RoundEvent.newBuilder()
                .setOwnerReachabilityChanged(
                        OwnerReachabilityChanged.newBuilder().addUnreachableOrganizations(ownerId))
                .build();
    }

    List<List<String>> listChanges() {
        return federation.getOwner(ROUND_ID).listRoundEvents(ROUND_ID).stream()
                .map(Event::getRound)
                .filter(RoundEvent::hasOwnerReachabilityChanged)
                .map(event -> List.copyOf(event.getOwnerReachabilityChanged().getUnreachableOrganizationsList()))
                .toList();
    }

    List<WarningReason> listReasons(String organizationId) {
        return federation.getOrganization(organizationId).warnings.stream()
                .map(EffectWarning::getReason)
                .toList();
    }
}
