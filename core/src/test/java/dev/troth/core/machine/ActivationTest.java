package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_NEW_RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.Command;
import dev.troth.proto.Organization;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Organizations of a version 1 federation activate version 2 at different times. */
final class ActivationTest extends Scenario {
    /** Longer than an idle peer takes to acknowledge. */
    private static final long ACKNOWLEDGEMENT_MILLIS = 2_500;

    ActivationTest() {
        super(Rules.VERSION_1);
    }

    @AfterEach
    void checkThatNoMessageWasInvalid() {
        assertThat(federation.getOrganizations())
                .allSatisfy(organization ->
                        assertThat(organization.listInvalidMessageReasons()).isEmpty());
    }

    @Test
    void activationIsLoggedAndSentToEachPeerOnce() {
        activate("home");
        federation.storeCheckpoints();

        TestOrganization home = federation.getOrganization("home");
        assertThat(home.events)
                .filteredOn(event -> event.getOrganization().hasRulesActivated())
                .extracting(event -> event.getOrganization().getRulesActivated())
                .containsExactly(2);
        assertThat(home.sent).containsOnlyKeys("east", "west", "north", TestFederation.SCRIPTED);
        assertThat(home.sent.values())
                .allSatisfy(messages -> assertThat(messages)
                        .extracting(StreamMessage::getControl)
                        .containsExactly(STREAM_CONTROL_NEW_RULES));
    }

    @Test
    void bothOrdersOfActivationNeedNoOtherTraffic() {
        activate("home");
        activate("east");

        assertThat(openWith("home:first", "east")).isEqualTo(2);
        assertThat(openWith("east:second", "home")).isEqualTo(2);
    }

    @Test
    void oneOrganizationOfTheAudienceHoldsARoundAtItsVersion() {
        activate("home");
        activate("east");

        assertThat(openWith("home:mixed", "east", "west")).isEqualTo(1);
        assertThat(openWith("west:old", "home")).isEqualTo(1);
    }

    @Test
    void roundKeepsItsVersionWhenEveryoneActivatesBeforeTheDeadline() {
        putResources(10, "east:plant");
        openWith("home:early", "east");
        submitAccepted("home:early", "p", createFirm("east:plant", 10));

        activate("east");
        activate("home");
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:early").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("east", "home:early").getRulesVersion()).isEqualTo(1);
        assertThat(listEffects("east")).hasSize(1);
    }

    @Test
    void organizationThatIsAdmittedLaterIsShownTheVersion() {
        activate("home");
        Organization.Builder south = Organization.newBuilder().setId("south");
        var random = new SplittableRandom(1);
        for (String replicaId : List.of("a", "b", "c")) {
            south.getKeySetBuilder()
                    .addMembersBuilder()
                    .setId(replicaId)
                    .setPublicKey(SigningKey.generate(random).getPublicKey());
        }

        federation.execute(
                "home", ADMIN, Command.newBuilder().setAddOrganization(south).build());

        TestOrganization home = federation.getOrganization("home");
        assertThat(home.sent.get("south"))
                .extracting(StreamMessage::getControl)
                .containsExactly(STREAM_CONTROL_NEW_RULES);
        assertThat(home.sent.get("east")).hasSize(1);
    }

    private void activate(String organizationId) {
        federation.getOrganization(organizationId).rules = Rules.VERSION_2;
        federation.executeCommands(organizationId, ADMIN, List.of());
        federation.runFor(ACKNOWLEDGEMENT_MILLIS);
    }

    /** Returns the round's version. */
    private int openWith(String roundId, String... audience) {
        openRound(roundId, createRoundTerms(10).addAllAudience(List.of(audience)));
        return getRound(roundId).getRulesVersion();
    }
}
