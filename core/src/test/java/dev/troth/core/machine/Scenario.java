package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Effect;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.Event;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.function.Predicate;

/** A federation of the organizations home, east, west and north, with the steps that scenarios share. */
abstract class Scenario {
    /** Longer than a round trip. */
    static final long REPLY_MILLIS = 100;

    final Rules initialRules;
    final TestFederation federation;

    Scenario() {
        this(Rules.NEWEST);
    }

    Scenario(Rules initialRules) {
        this(initialRules, EscrowLimits.DEFAULT);
    }

    Scenario(Rules initialRules, EscrowLimits limits) {
        this(initialRules, limits, "home", "east", "west", "north");
    }

    Scenario(Rules initialRules, EscrowLimits limits, String... organizationIds) {
        this.initialRules = initialRules;
        federation = new TestFederation(1, initialRules, limits, organizationIds);
    }

    /** Returns whether rounds close with grants and probes, and not with votes and locks. */
    boolean usesGrants() {
        return initialRules.has(Feature.GRANT_CLOSING);
    }

    /** Returns whether the rounds of one deadline share their grants. A test of the mechanics of earlier grants assumes not. */
    boolean usesPools() {
        return initialRules.has(Feature.POOLED_GRANTS);
    }

    /** Returns whether the home has asked for kW of a pool of {@code ownerId} before the deadline. */
    boolean hasEarlyPoolRequest(String homeId, String ownerId) {
        return federation.getOrganization(homeId).sent.getOrDefault(ownerId, List.of()).stream()
                .map(StreamMessage::getPoolRequests)
                .anyMatch(requests -> requests.getRequestsCount() > 0 && !requests.getClosed());
    }

    CommandResult putResource(String resourceId, ResourceTerms.Builder terms) {
        return federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, createPut(resourceId, terms));
    }

    void putResources(long capacityKw, String... resourceIds) {
        for (String resourceId : resourceIds) {
            assertThat(putResource(resourceId, createResourceTerms(capacityKw)))
                    .isInstanceOf(CommandResult.OfResource.class);
        }
    }

    void openRound(String roundId, RoundTerms.Builder terms) {
        assertThat(federation.execute(Identifiers.getOrganizationId(roundId), OPERATOR, createOpen(roundId, terms)))
                .isInstanceOf(CommandResult.OfRound.class);
        federation.runFor(REPLY_MILLIS);
    }

    /**
     * Runs {@code openRounds} with the home at rules version 4 or earlier, and then lets it activate its own rules.
     * A home of version 5 opens no round with a member that lacks version 4, but it still closes one.
     */
    void runBeforeHomeHasVersion5(Runnable openRounds) {
        TestOrganization home = federation.getOrganization("home");
        Rules homeRules = home.rules;
        home.rules = homeRules.limitTo(4);
        openRounds.run();
        home.rules = homeRules;
    }

    CommandResult submitPledge(String roundId, String name, PledgeTerms.Builder terms) {
        return federation.execute(
                Identifiers.getOrganizationId(terms.getResource()), AGENT, createSubmit(roundId, name, terms));
    }

    void submitAccepted(String roundId, String name, PledgeTerms.Builder terms) {
        assertThat(getRefusal(submitPledge(roundId, name, terms)).getMessage()).isEmpty();
        federation.runFor(REPLY_MILLIS);
        assertThat(getPledge(Identifiers.join(Identifiers.getOrganizationId(terms.getResource()), name))
                        .getStatus())
                .isEqualTo(PLEDGE_STATUS_ACCEPTED);
    }

    Round getRound(String roundId) {
        return getRound(Identifiers.getOrganizationId(roundId), roundId);
    }

    Round getRound(String organizationId, String roundId) {
        return federation
                .getOrganization(organizationId)
                .query(queries -> queries.getRound(roundId, "", 1_000).toProto());
    }

    Pledge getPledge(String pledgeId) {
        return federation
                .getOwner(pledgeId)
                .query(queries ->
                        queries.getPledge(Identifiers.getName(pledgeId)).toProto());
    }

    Resource getResource(String resourceId) {
        return federation
                .getOwner(resourceId)
                .query(queries ->
                        queries.getResource(Identifiers.getName(resourceId)).toProto());
    }

    long getHeldKw(String resourceId) {
        return getResource(resourceId).getHoldersList().stream()
                .filter(holder -> !holder.getCommitted())
                .mapToLong(EscrowHolder::getKw)
                .sum();
    }

    List<Effect> listEffects(String organizationId) {
        return federation.getOrganization(organizationId).listEffects();
    }

    boolean hasRoundEvent(String roundId, Predicate<RoundEvent> predicate) {
        return federation.getOwner(roundId).listRoundEvents(roundId).stream()
                .map(Event::getRound)
                .anyMatch(predicate);
    }
}
