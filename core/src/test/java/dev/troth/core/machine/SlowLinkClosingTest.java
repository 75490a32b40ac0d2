package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each participant has a firm pledge of 10 kW, and a round trip to the home of up to several seconds. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class SlowLinkClosingTest {
    private static final String ROUND = "home:peak";
    private static final List<String> PARTICIPANT_IDS = List.of("a", "b", "c", "d", "e");

    private final TestFederation federation;

    SlowLinkClosingTest(Rules rules) {
        federation = new TestFederation(1, rules, "home", "a", "b", "c", "d", "e");
    }

    /** With a delay that starts after the deadline, the first answers are fast and the pause makes them stale. */
    @ParameterizedTest
    @ValueSource(longs = {-1_000, 500})
    void finalizesWithEveryParticipant(long delayOffsetMillis) throws VerificationException {
        openRoundWithPledges(createRoundTerms(50).setDecideByMillis(DEADLINE + 20_000));
        federation.pause("a", DEADLINE + delayOffsetMillis);
        federation.runUntil(DEADLINE + delayOffsetMillis);
        Map.of("a", 20L, "b", 370L, "c", 620L, "d", 1_120L, "e", 1_320L).forEach(federation::delayLinks);

        assertRoundFinalizes();
    }

    /** Without a cap, each of these rounds finalizes at least 200 ms before its decide_by. */
    @ParameterizedTest
    @CsvSource({"600, 900", "900, 1500", "1200, 3900", "1200, 5000", "1800, 6000", "2500, 10300"})
    void finalizesACappedRoundWithOneParticipant(long roundTripMillis, long closingMillis)
            throws VerificationException {
        openRoundWithPledges(createRoundTerms(10).setCapKw(20).setDecideByMillis(DEADLINE + closingMillis));
        PARTICIPANT_IDS.subList(1, 5).forEach(id -> federation.pause(id, DEADLINE + 30_000));
        federation.delayLinks("a", roundTripMillis / 2 - 30);

        assertRoundFinalizes();
    }

    private void openRoundWithPledges(RoundTerms.Builder terms) {
        federation.openRound(ROUND, terms);
        federation.runFor(Scenario.REPLY_MILLIS);
        for (String id : PARTICIPANT_IDS) {
            federation.execute(id, ADMIN, createPut(id + ":plant", createResourceTerms(10)));
            federation.execute(id, AGENT, createSubmit(ROUND, "p", createFirm(id + ":plant", 10)));
        }
        federation.runFor(Scenario.REPLY_MILLIS);
    }

    private void assertRoundFinalizes() throws VerificationException {
        federation.runUntil(DEADLINE + 120_000);
        Round round = federation
                .getOrganization("home")
                .query(queries -> queries.getRound(ROUND, "", 10).toProto());
        assertThat(round.getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        Promises.checkAll(federation);
    }
}
