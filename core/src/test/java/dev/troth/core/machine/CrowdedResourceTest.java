package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.LockState.LOCK_STATE_TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.ResourceView;
import dev.troth.core.view.StateQueries;
import dev.troth.proto.Command;
import dev.troth.proto.Effect;
import dev.troth.proto.Event;
import dev.troth.proto.ResourceTerms;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One resource that backs thousands of rounds, all of which close at one deadline. */
@ParameterizedClass
@EnumSource(names = {"VERSION_3", "VERSION_4", "VERSION_5"})
class CrowdedResourceTest extends Scenario {
    private static final int ROUND_COUNT = 6_000;

    CrowdedResourceTest(Rules rules) {
        super(rules);
    }

    @Test
    void spreadsTheAnswersToALongLockQueueOverBlocks() {
        putResources(40, "east:battery");
        federation.executeCommands(
                "home",
                OPERATOR,
                createCommands(index ->
                        createOpen("home:round-" + index, createRoundTerms(40).addAudience("east"))));
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "east",
                AGENT,
                createCommands(index ->
                        createSubmit("home:round-" + index, "pledge-" + index, createShared("east:battery", 40))));
        federation.runFor(REPLY_MILLIS);
        // Every Prepare then arrives in one block, and before the first outcome.
        federation.delayTimers("home", DEADLINE);
        federation.isolate("east", DEADLINE + 1_000);

        federation.runUntil(DEADLINE + 3_000);

        Map<Long, Long> takenCountByHeight = federation.getOrganization("east").events.stream()
                .filter(event -> event.getEscrow().getLockChanged().getState() == LOCK_STATE_TAKEN
                        || (event.getEscrow().hasGrantReported()
                                && event.getEscrow().getGrantReported().getAttainableKw() == 0))
                .collect(Collectors.groupingBy(Event::getHeight, TreeMap::new, Collectors.counting()));
        if (initialRules.has(Feature.GRANT_CLOSING)) {
            // A pass visits every grant, so it also reports to all. Each round gets one earlier report.
            assertThat(takenCountByHeight.values()).containsExactly(ROUND_COUNT - 1L);
            assertThat(federation.getOrganization("east").events)
                    .filteredOn(event -> event.getEscrow().hasGrantReported())
                    .hasSize(2 * ROUND_COUNT - 1);
        } else {
            assertThat(takenCountByHeight.values()).containsExactly(4_000L, ROUND_COUNT - 4_001L);
        }
        assertThat(listEffects("east")).extracting(Effect::getRoundId).containsExactly("home:round-0");
        assertThat(getHeldKw("east:battery")).isZero();
        assertThat(federation.getOrganization("home").listInvalidMessageReasons())
                .isEmpty();
    }

    @Test
    void refusesTheRestOfAClaimThatFitsOnlyInPart() {
        putResources(100, "east:battery");
        openRound("home:first", createRoundTerms(30));
        openRound("home:second", createRoundTerms(40).setDeadlineMillis(DEADLINE + 1_000));
        submitAccepted("home:first", "small", createShared("east:battery", 30));
        submitAccepted("home:second", "half", createShared("east:battery", 50));
        submitAccepted("home:second", "other-half", createShared("east:battery", 50));

        federation.runUntil(DEADLINE + 500);
        // Of the second claim, 50 kW still fit beside the 30 kW committed.
        assertThat(getResource("east:battery").getEscrow(0).getFreeKw()).isEqualTo(20);
        federation.runUntil(DEADLINE + 2_000);

        assertThat(getPledge("east:half").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
        assertThat(getPledge("east:other-half").getTakenByList()).containsExactly("home:first");
    }

    @Test
    void computesAViewAfterLaterBlocksFromTheStateThatWasRead() {
        ResourceTerms.Builder terms = createResourceTerms(1_000);
        IntStream.range(0, 1_000)
                .forEach(hour -> terms.addEnergyBudgets(createBudget(createWindow(hour, hour + 1), 100)));
        putResource("east:battery", terms);
        openRound("home:long", createRoundTerms(1).setWindow(createWindow(1, 900)));
        submitAccepted("home:long", "shared", createShared("east:battery", 30));
        StateQueries queries = federation.getOrganization("east").getQueries();
        ResourceView view = queries.getResource("battery");
        assertThat(queries.getResource("battery")).as("a concurrent read").isSameAs(view);

        submitAccepted("home:long", "firm", createFirm("east:battery", 50));

        assertThat(view.toProto().getEscrow(0).getFreeKw()).isEqualTo(70);
        assertThat(getResource("east:battery").getEscrow(0).getFreeKw()).isEqualTo(20);
    }

    @Test
    void chartsOnlyTheSharedPledgesThatStillFit() {
        putResources(40, "east:battery");
        openRound("home:first", createRoundTerms(1));
        openRound("home:second", createRoundTerms(1).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted("home:first", "first", createShared("east:battery", 40));
        submitAccepted("home:second", "second", createShared("east:battery", 40));

        federation.runUntil(DEADLINE + 500);

        assertThat(getResource("east:battery").getEscrow(0).getCommittedKw()).isEqualTo(40);
        assertThat(getResource("east:battery").getEscrow(0).getSharedKw()).isZero();
    }

    private static List<Command> createCommands(IntFunction<Command> factory) {
        return IntStream.range(0, ROUND_COUNT).mapToObj(factory).toList();
    }
}
