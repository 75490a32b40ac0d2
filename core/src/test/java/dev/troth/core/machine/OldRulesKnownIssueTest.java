package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults that remain while an organization has older rules. Each test passes only while its fault exists. */
@Tag("known-issue")
class OldRulesKnownIssueTest extends Scenario {
    private static final String ROUND = "home:peak";

    OldRulesKnownIssueTest() {
        super(Rules.VERSION_2);
    }

    /** The batch's size has no bound. This one stays far below the 120 MiB that block a stream. */
    @Test
    void sendsAllTakenVotesOfOneRequestInOneMessage() {
        int pledgeCount = 64_000;
        putResources(2L * pledgeCount, "east:fleet");
        openRound(ROUND, createRoundTerms(1));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, pledgeCount)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createShared("east:fleet", 2)))
                        .toList());
        putResources(1, "east:fleet");

        federation.runUntil(DEADLINE + 500);

        // Expected failure: no block should send more than 60,000 votes, as in rules version 3.
        assertThat(federation.getOrganization("east").sent.get("home"))
                .extracting(message -> message.getVotes().getTakenCount())
                .contains(pledgeCount);
    }

    @Test
    void abortsAVersion2RoundBesideFreeCapacityAtUpgradedOrganizations() {
        List.of("home", "east").forEach(id -> federation.getOrganization(id).rules = Rules.NEWEST);
        putResources(100, "east:plant");
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(
                ROUND,
                "conditional",
                createShared("east:plant", 60)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(100)));
        submitAccepted(ROUND, "unconditional", createShared("east:plant", 40));
        putResources(60, "east:plant");

        federation.runUntil(DEADLINE + 1_000);

        // Expected failure: the unconditional pledge fits and meets the target, so it should be COMMITTED.
        assertThat(getRound(ROUND).getRulesVersion()).isEqualTo(2);
        assertThat(getPledge("east:unconditional").getDisposition()).isEqualTo(DISPOSITION_CAPACITY_TAKEN);
        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
    }
}
