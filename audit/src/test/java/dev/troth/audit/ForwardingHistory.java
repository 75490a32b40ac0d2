package dev.troth.audit;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Role;
import java.util.List;

/**
 * A deterministic history of rules version 5. An acknowledgement expires and its owner becomes unreachable. The home is
 * then lost after only {@code c} got an outcome, which {@code c} forwards to {@code b}.
 */
final class ForwardingHistory extends ScriptedHistory {
    static final String EXPIRING_ROUND = "a:expiring";
    static final String FORWARDED_ROUND = "a:forwarded";

    private ForwardingHistory() {
        super(Rules.VERSION_5, _ -> {});
    }

    static ForwardingHistory run() {
        ForwardingHistory history = new ForwardingHistory();
        for (ScriptedOrganization organization : history.organizations) {
            organization.start(history.getFederation(), history.timeMillis);
            history.execute(organization, createResource("plant"));
        }
        history.expireAcknowledgement();
        history.forwardOutcome();
        return history;
    }

    private void expireAcknowledgement() {
        execute(a, createRound(EXPIRING_ROUND, 30, 10_000));
        deliverMessages();
        execute(b, createPledge(EXPIRING_ROUND, "line", createTerms("b:plant", 30)));
        deliverMessages();
        skipTo(10_000);
        Command.Builder acknowledgement = Command.newBuilder();
        acknowledgement
                .getRespondToEffectBuilder()
                .setEffectId("b:line")
                .setResponse(EFFECT_RESPONSE_ACKNOWLEDGED)
                .setValidForMillis(15_000);
        execute(b, acknowledgement);
        deliverMessages();
        skipTo(2 * HOUR_MILLIS);
        skipTo(2 * HOUR_MILLIS + 1_000);
        execute(b, acknowledgement);
        deliverMessages();
        isolated.add(b);
        for (long offsetMillis = 2_000; offsetMillis <= 30_000; offsetMillis += 2_000) {
            skipTo(2 * HOUR_MILLIS + offsetMillis);
        }
        isolated.clear();
        skipTo(4 * HOUR_MILLIS);
    }

    private void forwardOutcome() {
        long deadlineOffsetMillis = 4 * HOUR_MILLIS + 10_000;
        Command.Builder round = createRound(FORWARDED_ROUND, 70, deadlineOffsetMillis);
        round.getOpenRoundBuilder()
                .getTermsBuilder()
                .setWindow(createWindow(5, 6))
                .setConfirmFirmPledges(false);
        execute(a, round);
        deliverMessages();
        execute(b, createPledge(FORWARDED_ROUND, "abandoned", createTerms("b:plant", 60)));
        PledgeTerms.Builder dependent = createTerms("c:plant", 10);
        dependent.getConditionBuilder().setRequiresPledge("b:abandoned");
        execute(c, createPledge(FORWARDED_ROUND, "dependent", dependent));
        deliverMessages();
        isolated.add(b);
        skipTo(deadlineOffsetMillis);
        isolated.clear();
        isolated.add(a);
        for (ScriptedOrganization member : List.of(b, c)) {
            Command.Builder retirement = Command.newBuilder();
            retirement.getRetireOrganizationBuilder().setId("a").setReason("lost");
            execute(member, retirement);
            deliverMessages();
        }
        MessageLocation location =
                c.getQueries().getRound(FORWARDED_ROUND, "", 1).getOutcomeLocation();
        Command.Builder forward = Command.newBuilder();
        forward.getForwardOutcomeBuilder()
                .setRoundId(FORWARDED_ROUND)
                .setReceipt(c.getReceipt(location).toByteString());
        c.executeCommands(
                Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build(), List.of(forward.build()), timeMillis);
        deliverMessages();
    }
}
