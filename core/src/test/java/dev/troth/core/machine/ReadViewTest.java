package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.RoundView;
import dev.troth.proto.Command;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.Pledge;
import dev.troth.proto.Resource;
import dev.troth.proto.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Views that the fold thread only captures, and views of which it computes only a prefix. */
class ReadViewTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final String PLANT = "east:plant";
    private static final String BATTERY = "east:battery";

    @Test
    void keepsTheViewOfAnOpenRoundUnchangedByLaterBlocks() {
        fillRound();
        List<RoundView> views = captureViews("", 1_000);
        List<Round> expected = decodeViews(views);

        federation.execute("east", AGENT, createWithdraw(ROUND, "p1"));
        federation.execute("east", AGENT, createWithdraw(ROUND, "p199"));
        submitAccepted(ROUND, "later", createFirm(PLANT, 1));
        federation.runUntil(DEADLINE + 500);
        federation.storeCheckpoints();

        assertThat(decodeViews(views)).isEqualTo(expected).allMatch(round -> round.getPledgesCount() == 200);
        assertThat(expected.getFirst().getHoldingKw()).isEqualTo(200);
    }

    @Test
    void keepsTheViewOfAStoredRoundUnchangedByLaterCheckpoints() {
        fillRound();
        federation.runUntil(DEADLINE + 1_000);
        federation.storeCheckpoints();
        assertThat(federation.getOrganizations()).noneMatch(organization -> organization.isInMemory(ROUND));
        List<RoundView> views = captureViews("", 1_000);
        List<Round> expected = decodeViews(views);

        federation.execute("east", AGENT, createResponse("east:p1", EFFECT_RESPONSE_DECLINED));
        federation.runFor(REPLY_MILLIS);
        federation.storeCheckpoints();

        assertThat(decodeViews(views)).isEqualTo(expected);
        assertThat(decodeViews(captureViews("1", 1)))
                .allMatch(round -> round.getPledges(0).getEffectResponse() == EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void filtersAPageByResourceAndKeepsItsCursor() {
        fillRound();

        for (RoundView view : captureViews("61", 7)) {
            Round page = view.toProto(BATTERY::equals, Long.MAX_VALUE);
            assertThat(page.getPledgesList())
                    .extracting(Pledge::getId)
                    .containsExactly("east:p62", "east:p64", "east:p66");
            assertThat(page.getNextCursor()).isEqualTo("68");
        }
        assertThat(decodeViews(captureViews(Integer.toString(Integer.MAX_VALUE), 7)))
                .allMatch(page ->
                        page.getPledgesCount() == 0 && page.getNextCursor().isEmpty());
    }

    @Test
    void listsTheFirstIntervalsOfAResourceWithMoreWindowsThanAViewHolds() {
        int windowCount = 1_200;
        putResources(10_000, PLANT);
        // This window ends after all the others, but adds to each of their intervals.
        openRound(ROUND, createRoundTerms(1).setWindow(createWindow(1, 2_000)));
        submitAccepted(ROUND, "long", createFirm(PLANT, 5_000));
        federation.executeCommands(
                "home",
                OPERATOR,
                createCommands(
                        windowCount,
                        index -> createOpen(
                                "home:r" + index, createRoundTerms(1).setWindow(createWindow(index + 1, index + 2)))));
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "east",
                AGENT,
                createCommands(
                        windowCount,
                        index -> createSubmit("home:r" + index, "p" + index, createFirm(PLANT, index + 1))));

        Resource plant = getResource(PLANT);

        assertThat(plant.getHoldersCount()).isEqualTo(1_000);
        assertThat(plant.getEscrowList())
                .isEqualTo(IntStream.rangeClosed(1, 1_000)
                        .mapToObj(hour -> EscrowInterval.newBuilder()
                                .setWindow(createWindow(hour, hour + 1))
                                .setCapacityKw(10_000)
                                .setFirmKw(5_000 + hour)
                                .setFreeKw(5_000 - hour)
                                .build())
                        .toList());
    }

    @Test
    void updatesTheResourcesOfAnAgentAndLeavesEarlierResultsUnchanged() {
        putResources(1, PLANT);
        Set<String> initialIds = getResourceIdsOfAgent();

        putResources(1, BATTERY);
        assertThat(getResourceIdsOfAgent()).containsExactly(BATTERY, PLANT);
        putResource(PLANT, createResourceTerms(1).clearAgents());

        assertThat(getResourceIdsOfAgent()).containsExactly(BATTERY);
        assertThat(initialIds).containsExactly(PLANT);
    }

    private Set<String> getResourceIdsOfAgent() {
        return federation.getOrganization("east").query(queries -> queries.getResourceIdsOfAgent(AGENT.getSubject()));
    }

    private void fillRound() {
        putResources(1_000, PLANT, BATTERY);
        openRound(ROUND, createRoundTerms(1));
        federation.executeCommands(
                "east",
                AGENT,
                createCommands(
                        200,
                        index -> createSubmit(ROUND, "p" + index, createFirm(index % 2 == 0 ? BATTERY : PLANT, 1))));
        federation.runFor(REPLY_MILLIS);
    }

    /** Returns the views of the home and of the participant, each from both of its state machines. */
    private List<RoundView> captureViews(String after, int limit) {
        List<RoundView> views = new ArrayList<>();
        for (String organizationId : List.of("home", "east")) {
            federation
                    .getOrganization(organizationId)
                    .query(queries -> views.add(queries.getRound(ROUND, after, limit)));
        }
        return views;
    }

    private static List<Round> decodeViews(List<RoundView> views) {
        return views.stream().map(view -> view.toProto()).toList();
    }

    private static List<Command> createCommands(int count, IntFunction<Command> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }
}
