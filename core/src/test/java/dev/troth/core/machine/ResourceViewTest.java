package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.ResourceView;
import dev.troth.core.view.StateQueries;
import dev.troth.proto.Command;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.Window;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A resource's view and the check of a put agree with what a write gets. */
class ResourceViewTest extends ResourceScenario {
    ResourceViewTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @Test
    void usesTheClockIfNoBlockFollowsTheWindow() {
        putAccepted(ADMIN, createTerms(createBudget(createWindow(1, 2), 40)));
        commitPower(createWindow(1, 2), 40);
        long endMillis = START + 2 * HOUR;
        StateQueries queries = federation.getOrganization("east").getQueries();
        PutResourceRequest derating = createPut(BATTERY, createResourceTerms(1)).getPutResource();

        assertThat(queries.checkPutResource(ADMIN, derating, endMillis - 1).getCode())
                .isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        assertThat(queries.getResource("battery").toProto(endMillis - 1).getHoldersList())
                .hasSize(1);

        assertThat(queries.checkPutResource(ADMIN, derating, endMillis)).isNull();
        Resource view = queries.getResource("battery").toProto(endMillis);
        assertThat(view.getHoldersList()).isEmpty();
        assertThat(view.getEscrowList()).isEmpty();
        assertThat(view.getEnergyBalancesList()).isEmpty();
    }

    @Test
    void hasNoFreeKwInAWindowThatStartsBeforeTheEndOfAPrunedCommitment() {
        putAccepted(ADMIN, createTerms());
        commitPower(createWindow(1, 2), 10);
        federation.runUntil(START + 3 * HOUR);
        ResourceView view = federation.getOrganization("east").getQueries().getResource("battery");

        assertThat(view.computeFreeKw(createWindow(1, 4))).isZero();
        assertThat(tryCommit(createWindow(1, 4), 1).getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(view.computeFreeKw(createWindow(2, 4))).isEqualTo(CAPACITY_KW);
        commitPower(createWindow(2, 4), CAPACITY_KW);
    }

    @Test
    void flagsTruncatedListsAndCountsTheOmittedHoldingsInFreeSharedKw() {
        putAccepted(ADMIN, createTerms());
        Window lateWindow = createWindow(1_300, 1_301);
        commitPower(lateWindow, 1);
        assertThat(getResource(BATTERY).getHoldersTruncated()).isFalse();
        assertThat(getResource(BATTERY).getEscrowTruncated()).isFalse();
        federation.executeCommands(
                "home",
                Requests.OPERATOR,
                createCommands(index -> Requests.createOpen(
                        "home:open-" + index,
                        Requests.createRoundTerms(1)
                                .addAudience("east")
                                .setWindow(createWindow(index + 1, index + 2)))));
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "east",
                ADMIN,
                createCommands(index -> Requests.createSubmit(
                        "home:open-" + index, "shared-" + index, Requests.createShared(BATTERY, CAPACITY_KW))));
        ResourceView view = federation.getOrganization("east").getQueries().getResource("battery");

        assertThat(view.toProto().getHoldersList()).hasSize(1_000).noneMatch(EscrowHolder::getCommitted);
        assertThat(view.toProto().getHoldersTruncated()).isTrue();
        assertThat(view.toProto().getEscrowList()).hasSize(500);
        assertThat(view.toProto().getEscrowTruncated()).isTrue();
        assertThat(view.computeFreeSharedKw(lateWindow)).isEqualTo(CAPACITY_KW - 1);
        assertThat(view.computeFreeSharedKw(createWindow(1, 2))).isEqualTo(CAPACITY_KW);
    }

    private static List<Command> createCommands(IntFunction<Command> factory) {
        return IntStream.range(0, 1_000).mapToObj(factory).toList();
    }

    @Test
    void namesEachRoundThatCommitsOneWindow() {
        putAccepted(ADMIN, createTerms());
        for (int index = 0; index < 6; index++) {
            commitPower(createWindow(1, 2), 1);
            federation.storeCheckpoints();
        }

        assertThat(getResource(BATTERY).getHoldersList())
                .extracting(EscrowHolder::getRoundId)
                .containsExactlyElementsOf(IntStream.range(0, 6)
                        .mapToObj(index -> "home:round-" + index)
                        .toList());
    }

    @Test
    void truncatesTheHoldersOfOneWindowAfter1000NamedRounds() {
        putAccepted(ADMIN, createResourceTerms(2_000));
        federation.executeCommands(
                "east",
                Requests.OPERATOR,
                createCommands(index -> Requests.createOpen(
                        "east:open-" + index,
                        Requests.createRoundTerms(1).addAudience("east").setWindow(createWindow(1, 2)))));
        federation.executeCommands(
                "east",
                ADMIN,
                createCommands(index ->
                        Requests.createSubmit("east:open-" + index, "firm-" + index, Requests.createFirm(BATTERY, 1))));
        federation.runUntil(Requests.DEADLINE + 1_000);
        assertThat(getResource(BATTERY).getHoldersTruncated()).isFalse();

        commitPower(createWindow(1, 2), 1);

        assertThat(getResource(BATTERY).getHoldersTruncated()).isTrue();
        assertThat(getResource(BATTERY).getHoldersList())
                .hasSize(1_000)
                .allMatch(holder -> holder.getCommitted() && holder.getRoundId().startsWith("east:open-"));
    }
}
