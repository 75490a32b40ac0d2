package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.Warning;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarningBacklogTest extends Scenario {
    private static final long WARNED_MILLIS = DEADLINE + 16_000;

    WarningBacklogTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT, "home", "east");
    }

    @Test
    void spreadsTheWarningsOfManyRoundsOverBlocks() {
        List<String> names =
                IntStream.range(0, 1_000).mapToObj(index -> "r" + index).toList();
        putResources(names.size(), "east:plant");
        federation.executeCommands(
                "home",
                OPERATOR,
                names.stream()
                        .map(name -> createOpen("home:" + name, createRoundTerms(1)))
                        .toList());
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "east",
                AGENT,
                names.stream()
                        .map(name -> createSubmit("home:" + name, name, createFirm("east:plant", 1)))
                        .toList());
        federation.runUntil(WARNED_MILLIS);

        federation.pause("home", WARNED_MILLIS + 100_000);
        federation.runFor(10_000);

        assertThat(federation.getOrganization("east").warnings).hasSize(2 * names.size());
        assertThat(countBlocks("home", event -> event.getRound().hasWarningSent()))
                .isEqualTo(2);
        assertThat(countBlocks("east", event -> event.getParticipation().hasHomeReachabilityChanged()))
                .isEqualTo(2);
    }

    @Test
    void listsOnlyChangedPledgesInAnUpdate() {
        int pledgeCount = 40;
        putResources(pledgeCount, "east:plant");
        openRound("home:r", createRoundTerms(1));
        for (int index = 0; index < pledgeCount; index++) {
            submitAccepted("home:r", "p" + index, createFirm("east:plant", 1));
        }
        federation.runUntil(WARNED_MILLIS);

        for (int index = 0; index < pledgeCount; index++) {
            federation.execute("east", AGENT, createResponse("east:p" + index, EFFECT_RESPONSE_ACKNOWLEDGED));
            federation.runFor(500);
        }

        assertThat(countListedPledges("home", event -> event.getRound().getWarningSent()))
                .isEqualTo(2 * pledgeCount);
        assertThat(countListedPledges("east", event -> event.getParticipation().getWarningReceived()))
                .isEqualTo(2 * pledgeCount);
        assertThat(federation.getOrganization("east").warnings).hasSize(2 * pledgeCount);
    }

    private int countListedPledges(String organizationId, Function<Event, Warning> getWarning) {
        return federation.getOrganization(organizationId).events.stream()
                .map(getWarning)
                .mapToInt(warning -> warning.getUnacknowledgedNumbersCount() + warning.getAssuredNumbersCount())
                .sum();
    }

    private long countBlocks(String organizationId, Predicate<Event> filter) {
        return federation.getOrganization(organizationId).events.stream()
                .filter(filter)
                .map(Event::getHeight)
                .distinct()
                .count();
    }
}
