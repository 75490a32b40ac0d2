package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One block's messages to an organization cannot be split, so too many votes in one block would block their stream. */
class VoteBatchSizeTest extends Scenario {
    private static final String FLEET = "east:fleet";
    private static final String ROUND = "home:peak";
    private static final String TAKING_ROUND = "east:" + "t".repeat(64);
    private static final int PLEDGE_COUNT = 64_000;

    VoteBatchSizeTest() {
        super(Rules.VERSION_3);
    }

    @Test
    void spreadsTheTakenVotesOfOneRequestOverBlocks() {
        putResources(PLEDGE_COUNT, FLEET);
        openRound(ROUND, createRoundTerms(1));
        openRound(TAKING_ROUND, createRoundTerms(1).setDeadlineMillis(DEADLINE - 5_000));
        submitAccepted(TAKING_ROUND, "all", createShared(FLEET, PLEDGE_COUNT));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, PLEDGE_COUNT)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createShared(FLEET, 1)))
                        .toList());

        federation.runUntil(DEADLINE + 500);

        List<Integer> voteCounts = federation.getOrganization("east").sent.get("home").stream()
                .map(message -> message.getVotes().getTakenCount())
                .filter(count -> count > 0)
                .toList();
        assertThat(voteCounts).startsWith(60_000, 4_000).allMatch(count -> count <= 60_000);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);
        assertThat(getPledge("east:p63999").getTakenByList()).containsExactly(TAKING_ROUND);
        assertThat(federation.getOrganization("home").listInvalidMessageReasons())
                .isEmpty();
    }
}
