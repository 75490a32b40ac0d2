package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.requirePledge;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeTerms;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An outcome explains each false condition, which takes about 170 bytes for each of these pledges. */
class CommonDeadlineBatchTest extends Scenario {
    private static final String LONG_ID = "o".repeat(64);
    private static final PledgeTerms.Builder TERMS =
            createFirm("east:plant", 1).setCondition(requirePledge(LONG_ID + ":" + "n".repeat(64)));

    CommonDeadlineBatchTest() {
        super(Rules.NEWEST, TestFederation.BURST_LIMITS, "home", "east", LONG_ID);
    }

    @Test
    void endsTheFurtherWorkOfABlockAtABatchOf4Mebibytes() {
        federation.disableCheckpointsUntil(Long.MAX_VALUE);
        putResources(100_000, "east:plant");
        int[] pledgeCounts = {8_000, 8_000, 8_000, 1_500, 1};
        for (int index = 0; index < pledgeCounts.length; index++) {
            openRoundWithPledges("r" + index, pledgeCounts[index]);
        }
        TestOrganization home = federation.getOrganization("home");
        home.blockCustomizer = block -> block.setTimerWork(1).setCommonDeadlineWork(1_000_000);

        federation.runUntil(DEADLINE);

        assertThat(home.events.stream()
                        .filter(event -> event.getRound().hasDecided())
                        .collect(Collectors.groupingBy(Event::getHeight, TreeMap::new, Collectors.counting()))
                        .values())
                .containsExactly(4L, 1L);
    }

    private void openRoundWithPledges(String roundName, int pledgeCount) {
        openRound("home:" + roundName, createRoundTerms(1));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, pledgeCount)
                        .mapToObj(index -> createSubmit("home:" + roundName, roundName + "-" + index, TERMS))
                        .toList());
        federation.runFor(REPLY_MILLIS);
        assertThat(getRound("home:" + roundName).getPledgeCount()).isEqualTo(pledgeCount);
    }
}
