package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.StreamMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The messages with which a home of rules version 6 closes its rounds. */
class ClosureTest extends Scenario {
    private final TestOrganization home = federation.getOrganization("home");

    ClosureTest() {
        super(Rules.VERSION_6);
    }

    @BeforeEach
    void createResources() {
        federation.disableJitter();
        putResources(1_000, "home:plant", "east:plant", "west:plant");
    }

    @Test
    void sendsEachAudienceItsSummariesAfterTheEntries() throws VerificationException {
        openRound("home:a", createRoundTerms(10));
        openRound("home:b", createRoundTerms(10).addAudience("east"));
        openRound("home:c", createRoundTerms(10));
        submitAccepted("home:a", "a", createFirm("east:plant", 10));
        submitAccepted("home:b", "b", createFirm("east:plant", 10));
        submitAccepted("home:c", "c", createFirm("west:plant", 10));

        federation.runUntil(DEADLINE + 1_000);

        assertThat(describeClosing("east"))
                .containsExactly("a CLOSURE_ENTRY", "b CLOSURE_ENTRY", "a OUTCOME", "c OUTCOME", "b OUTCOME");
        assertThat(describeClosing("west")).containsExactly("c CLOSURE_ENTRY", "a OUTCOME", "c OUTCOME");
        assertThat(describeClosing("north")).containsExactly("a OUTCOME", "c OUTCOME");
        assertThat(listClosing("west").filter(StreamMessage::hasOutcome))
                .containsExactlyElementsOf(listClosing("north").toList());
        assertThat(listEffects("east")).hasSize(2);
        Promises.checkAll(federation);
    }

    @Test
    void sendsACancellationBeforeTheNextCommand() {
        openRound("home:a", createRoundTerms(10));
        submitAccepted("home:a", "a", createFirm("east:plant", 10));

        federation.executeCommands(
                "home",
                ADMIN,
                List.of(createCancel("home:a"), createOpen("home:b", createRoundTerms(10)), createRetire("east")));
        federation.runFor(REPLY_MILLIS);

        assertThat(describeClosing("east")).startsWith("a CLOSURE_ENTRY", "a OUTCOME");
        assertThat(getRound("east", "home:a").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        assertThat(getHeldKw("east:plant")).isZero();
    }

    /** Version 6 is not pinned, so {@code -Dtroth.fixtures.write=true} may replace the fixture. */
    @Test
    void encodesAMarketOutcomeAsTheFixtureDoes() throws IOException {
        openRound("home:peak", createRoundTerms(100).setCapKw(100).setMaxKw(100).setStandbyKw(20));
        Condition either = Condition.newBuilder()
                .setAnyOf(ConditionList.newBuilder()
                        .addConditions(Condition.newBuilder().setRequiresResource("west:plant"))
                        .addConditions(requirePledge("home:absent")))
                .build();
        submitAccepted("home:peak", "base", createFirm("west:plant", 30).setPricePerMwh(10));
        submitAccepted(
                "home:peak",
                "whole",
                createFirm("east:plant", 40).setPricePerMwh(20).setCondition(either));
        submitAccepted(
                "home:peak",
                "partial",
                createFirm("east:plant", 50).setPricePerMwh(30).setMinKw(10));
        submitAccepted(
                "home:peak",
                "standby",
                createFirm("east:plant", 20).setPricePerMwh(40).setStandby(true));
        submitAccepted("home:peak", "surplus", createFirm("east:plant", 20).setPricePerMwh(50));
        submitAccepted("home:peak", "unmet", createFirm("east:plant", 5).setCondition(requirePledge("home:absent")));

        federation.runUntil(DEADLINE + REPLY_MILLIS);

        List<String> lines = listClosing("east")
                .map(message -> HexFormat.of().formatHex(message.toByteArray()))
                .toList();
        Path file = Path.of("src/test/fixtures/version-6-closure.hex");
        if (Boolean.getBoolean("troth.fixtures.write")) {
            Files.write(file, lines);
        }
        assertThat(lines).containsExactlyElementsOf(Files.readAllLines(file));
        assertThat(listClosing("east")
                        .findFirst()
                        .orElseThrow()
                        .getClosureEntry()
                        .getDispositions()
                        .toByteArray())
                .containsExactly(0x11, 0x79, 0x02);
    }

    private List<String> describeClosing(String receiver) {
        return listClosing(receiver)
                .map(message -> message.getRoundName() + " " + message.getKindCase())
                .toList();
    }

    private Stream<StreamMessage> listClosing(String receiver) {
        return home.sent.get(receiver).stream()
                .filter(message -> !message.getRoundName().isEmpty())
                .filter(message -> !message.hasAnnounce() && !message.hasPledgeAnswer());
    }
}
