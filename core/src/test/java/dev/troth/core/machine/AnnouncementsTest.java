package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncementsTest extends FlowScenario {
    private static final RoundTerms DAY_AHEAD = createRoundTerms(1)
            .setDeadlineMillis(START + HOUR)
            .addAudience("east")
            .addAudience("west")
            .build();

    AnnouncementsTest() {
        super(Rules.NEWEST);
    }

    @Test
    void opensAndSettlesRoundsBesideAStoppedBystander() {
        putResources(10, "west:plant");
        setBudget("east");
        federation.pause("east", START + 60_000);

        assertThat(openRounds(1_200, DAY_AHEAD)).isEqualTo(1_200);
        openRound("home:emergency", createRoundTerms(1));
        submitAccepted("home:emergency", "p", createFirm("west:plant", 1));
        federation.runUntil(DEADLINE + 1_000);
        assertThat(getRound("home:emergency").getSettled()).isTrue();

        federation.storeCheckpoints();
        federation.runUntil(START + 63_000);
        assertThat(listAnnounced("east")).hasSize(1_201).doesNotHaveDuplicates();
    }

    @Test
    void sendsAFullMemberImminentRoundsAtOnceAndTheOthersByTheirOutcome() {
        setBudget("east");

        assertThat(openRounds(3_000, DAY_AHEAD)).isEqualTo(3_000);
        federation.runFor(3_000);
        assertThat(getChargedBytes("east")).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES / 2 + WINDOW_BYTES);
        assertThat(listAnnounced("west")).hasSize(3_000);
        openRound("home:emergency", createRoundTerms(1));
        assertThat(listAnnounced("east")).endsWith("home:emergency");

        federation.runUntil(START + HOUR + 3_000);
        assertThat(listAnnounced("east")).hasSize(3_001);
        assertThat(getChargedBytes("east")).isZero();
        assertThat(federation.getOrganization("east").listInvalidMessageReasons())
                .isEmpty();
    }

    @Test
    void sendsADeferredImminentRoundOnceTheSecondWindowHasCredit() {
        setBudget("east");
        openRounds(3_000, DAY_AHEAD);
        federation.runFor(3_000);
        openRounds(200, DAY_AHEAD.toBuilder().setDeadlineMillis(DEADLINE).build());
        openRound("home:emergency", createRoundTerms(1).setDeadlineMillis(DEADLINE + 60_000));
        federation.storeCheckpoints();
        assertThat(listAnnounced("east")).doesNotContain("home:emergency");

        federation.runUntil(DEADLINE + 3_000);

        assertThat(listAnnounced("east")).contains("home:emergency");
    }

    @Test
    void boundsTheRoundsThatAreAnnouncedBeforeASmallHeapIsKnown() {
        // With 4 peers, that is each one's part of 32 MiB.
        long windowBytes = 8 << 20;
        federation.isolate("east", START + 1_000);
        setBudget("east");

        assertThat(openRounds(12_000, DAY_AHEAD)).isEqualTo(12_000);
        federation.runUntil(START + 2_000);

        assertThat(getChargedBytes("east")).isBetween(windowBytes, windowBytes + 1_024);
    }

    @Test
    void sendsDeferredAnnouncementsByDeadline() {
        setBudget("east");
        openRounds(1_000, DAY_AHEAD);
        federation.execute(
                "home",
                OPERATOR,
                createOpen("home:sooner", DAY_AHEAD.toBuilder().setDeadlineMillis(START + HOUR - 1)));
        long sentCount = federation.getOrganization("home").sent.get("east").stream()
                .filter(StreamMessage::hasAnnounce)
                .count();

        federation.runFor(1_000);

        assertThat(sentCount).isLessThan(1_000);
        assertThat(listAnnounced("east").indexOf("home:sooner")).isEqualTo(sentCount);
    }

    @Test
    void sendsDeferredAnnouncementsWithThePostponedOutcomesThatOpenTheWindow() {
        long deadlineMillis = START + HOUR / 2;
        int roundCount = 256;
        putResources(roundCount, "west:plant");
        setBudget("east");
        openRounds(
                roundCount,
                DAY_AHEAD.toBuilder()
                        .setTargetKw(2)
                        .setDeadlineMillis(deadlineMillis)
                        .build());
        federation.runFor(1_000);
        federation.executeCommands(
                "west",
                AGENT,
                listAnnounced("west").stream()
                        .map(roundId -> createSubmit(roundId, createName(), createFirm("west:plant", 1)))
                        .toList());
        openRounds(3_000, DAY_AHEAD);
        federation.runUntil(deadlineMillis - 1);
        int announcedCount = listAnnounced("east").size();
        federation.disableCheckpointsUntil(deadlineMillis + 5_000);
        federation.isolate("west", deadlineMillis + 5_000);

        federation.runUntil(deadlineMillis + 1_540);

        assertThat(listAnnounced("east").size()).isGreaterThan(announcedCount);
    }

    @Test
    void decidesTheRoundsWhoseAnnouncementsAwaitARetiredMember() {
        setBudget("east");
        federation.pause("east", START + 1_000 * HOUR);
        openRounds(1_200, DAY_AHEAD);

        federation.execute("home", ADMIN, createRetire("east"));
        federation.storeCheckpoints();
        federation.runUntil(START + HOUR + 3_000);

        assertThat(federation.getOrganization("home").events)
                .filteredOn(event -> event.getRound().hasSettled())
                .hasSize(1_200);
    }

    private int openRounds(int count, RoundTerms terms) {
        return countAdmitted("home", OPERATOR, count, () -> createOpen("home:" + createName(), terms.toBuilder()));
    }

    private List<String> listAnnounced(String organizationId) {
        return federation.getOrganization(organizationId).events.stream()
                .filter(event -> event.getParticipation().hasAnnounced())
                .map(Event::getActorId)
                .toList();
    }
}
