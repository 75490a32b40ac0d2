package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.MemberState.MEMBER_STATE_ACTIVE;
import static dev.troth.proto.MemberState.MEMBER_STATE_RETIRED;
import static dev.troth.proto.MemberState.MEMBER_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.Command;
import dev.troth.proto.Effect;
import dev.troth.proto.Organization;
import dev.troth.proto.Registrar;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.SignedChange;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RegistryTest extends RegistryScenario {
    private static final Registrar.Builder WITHOUT_METERS =
            createRegistrar(REGISTRAR).setMetersRequiredFromMillis(START + 1_000 * HOUR);

    @BeforeEach
    void adoptAtAllButWest() {
        // A member's report can precede the registrar's own adoption.
        adoptRegistrar(WITHOUT_METERS, "home");
        adoptRegistrar(WITHOUT_METERS, "east", REGISTRAR);
    }

    @Test
    void changeWithTooFewSignaturesIsRefusedWithItsCause() {
        RegistryChange.Builder change = createNextChange().setSuspend("east");

        assertThat(submitChange(signChange(change, 0)).getMessage())
                .isEqualTo("the change has too few signatures: 1 of the 3 governance keys signed it, and threshold=2");
        assertThat(submitChange(signChange(change, 0, 0)).getMessage()).endsWith("key-0 has signed twice");
        assertThat(submitChange(signChange(change, 0, 3)).getMessage())
                .endsWith("signatures[1] is not by a governance key");
        SignedChange altered = signChange(change, 0, 1).toBuilder()
                .setChange(change.clone().setSuspend("west"))
                .build();
        assertThat(submitChange(altered).getMessage()).endsWith("the signature of key-0 is not of this change");
        assertThat(getRegistry(REGISTRAR).getVersion()).isZero();
    }

    @Test
    void replayedAndReorderedChangesAreRefusedWithTheirCause() {
        RegistryChange.Builder suspension = createNextChange().setSuspend("east");
        applyChange(suspension);
        applyChange(createNextChange().setResume("east"));

        assertThat(submitChange(signChange(suspension, 0, 1)).getMessage())
                .isEqualTo("the change is a replay: the registry has accepted it as version=1; the next version is 3");
        assertThat(submitChange(signChange(suspension.clone().setSuspend("west"), 0, 1))
                        .getMessage())
                .startsWith("the change is out of order: another change has version=1");
        assertThat(submitChange(signChange(suspension.clone().setVersion(4), 0, 1))
                        .getMessage())
                .isEqualTo("the change is out of order: it has version=4, but the next version is 3");
        assertThat(submitChange(signChange(suspension.clone().setVersion(3), 0, 1))
                        .getMessage())
                .contains("another previous_hash");
        assertThat(submitChange(signChange(createNextChange().setSuspend("east").setFederationId("other"), 0, 1))
                        .getMessage())
                .contains("federation_id=other");
    }

    @Test
    void newGovernanceSignsTheLaterChanges() {
        applyChange(createNextChange().setSetGovernance(createGovernance(1, KEYS.subList(3, 4))));
        RegistryChange.Builder change = createNextChange().setSuspend("west");

        assertThat(submitChange(signChange(change, 0, 1, 2)).getCode()).isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(submitChange(signChange(change, 3)).getMessage()).isEmpty();
        federation.runFor(REPLY_MILLIS);
        assertThat(getMember("home", "west").getState()).isEqualTo(MEMBER_STATE_SUSPENDED);
    }

    @Test
    void memberVerifiesTheSignaturesOfItsRegistrarsChange() {
        adoptRegistrar(createRegistrar(TestFederation.SCRIPTED), "west");
        RegistryChange.Builder change = createNextChange()
                .setPreviousHash(getRegistry("west").getHeadHash())
                .setSuspend("east");

        federation.deliverScripted("west", encodeChange(signChange(change, 1)));
        federation.deliverScripted(
                "home", encodeChange(signChange(createNextChange().setSuspend("east"), 0, 1)));

        assertThat(getMember("west", "east").getState()).isEqualTo(MEMBER_STATE_ACTIVE);
        assertThat(getMember("west", "west").getReport().getProblem()).contains("too few signatures");
        assertThat(federation.getOrganization("home").listInvalidMessageReasons())
                .containsExactly("only the adopted registrar sends changes");
        federation.deliverScripted("west", encodeChange(signChange(change, 1, 2)));
        assertThat(getMember("west", "east").getState()).isEqualTo(MEMBER_STATE_SUSPENDED);
    }

    @Test
    void lateAndPartitionedMembersCatchUp() {
        federation.isolate("east", federation.getTimeMillis() + 60_000);
        for (int count = 0; count < 12; count++) {
            applyChange(createNextChange().setSuspend("home"));
            applyChange(createNextChange().setResume("home"));
        }
        applyChange(createNextChange().setSuspend("home"));
        assertThat(getMember(REGISTRAR, "home").getReport().getAppliedVersion()).isEqualTo(25);
        assertThat(getMember(REGISTRAR, "east").getReport().getAppliedVersion()).isZero();
        assertThat(getMember(REGISTRAR, "west").hasReport()).isFalse();

        adoptRegistrar(WITHOUT_METERS, "west");
        federation.runFor(61_000);

        for (String id : List.of("east", "west")) {
            assertThat(getMember(REGISTRAR, id).getReport())
                    .isEqualTo(getMember(REGISTRAR, REGISTRAR).getReport());
            assertThat(getMember(id, "home").getState()).isEqualTo(MEMBER_STATE_SUSPENDED);
        }
    }

    @Test
    void laterChangesWaitForTheAdmissionsCommand() {
        Organization.Builder south = Organization.newBuilder().setId("south");
        for (int index = 0; index < 3; index++) {
            south.getKeySetBuilder()
                    .addMembersBuilder()
                    .setId("replica-" + index)
                    .setPublicKey(KEYS.get(index).getPublicKey());
        }
        Command admission = Command.newBuilder().setAddOrganization(south).build();
        applyChange(createNextChange().setAdmit(south));
        assertThat(submitChange(signChange(createNextChange().setSuspend("south"), 0, 1))
                        .getRetryable())
                .isTrue();
        federation.execute(REGISTRAR, ADMIN, admission);
        applyChange(createNextChange().setSuspend("south"));
        assertThat(getRegistry("home").getVersion()).isEqualTo(2);
        assertThat(getMember(REGISTRAR, "home").getReport().getAppliedVersion()).isZero();
        assertThat(federation.getOrganization("home").getQueries().getRegistry().findPendingAdmission())
                .isEqualTo(south.build());

        federation.execute("home", ADMIN, admission);
        federation.runFor(REPLY_MILLIS);

        assertThat(getMember("home", "south").getState()).isEqualTo(MEMBER_STATE_SUSPENDED);
        assertThat(getMember(REGISTRAR, "home").getReport().getAppliedVersion()).isEqualTo(2);
        assertThat(federation.getOrganization("home").sent.get("south"))
                .anyMatch(message -> message.getRegistry().hasRecord());
    }

    @Test
    void suspensionRefusesNewRoundsAndPledgesAndKeepsEffects() {
        putResources(100, "east:plant", "west:plant");
        openRound("home:r", createRoundTerms(10));
        submitAccepted("home:r", "kept", createFirm("east:plant", 10));
        applyChange(createNextChange().setSuspend("east"));
        applyChange(createNextChange().setSuspend("west"));

        assertThat(getRefusal(submitPledge("home:r", "new", createFirm("east:plant", 10)))
                        .getMessage())
                .startsWith("east is suspended");
        assertThat(getRefusal(federation.execute("east", OPERATOR, createOpen("east:r", createRoundTerms(10))))
                        .getCode())
                .isEqualTo(ERROR_CODE_INVALID_STATE);
        // West has not adopted the registrar, so only the home knows of its suspension.
        submitPledge("home:r", "unaware", createFirm("west:plant", 10));
        federation.runFor(REPLY_MILLIS);
        assertThat(getPledge("west:unaware").getRefusal().getMessage()).endsWith("suspended by the registry");
        assertThat(getHeldKw("west:plant")).isZero();
        openRound("home:later", createRoundTerms(10));
        assertThat(federation.getOrganization("east").getQueries().getRoundSummary("home:later"))
                .isNull();

        federation.runUntil(DEADLINE + 1_000);
        assertThat(listEffects("east")).extracting(Effect::getId).containsExactly("east:kept");
    }

    @Test
    void retirementReachesEveryMember() {
        assertThat(submitChange(signChange(createNextChange().setRetire(REGISTRAR), 0, 1))
                        .getMessage())
                .startsWith("the registrar cannot be retired");

        applyChange(createNextChange().setRetire("east"));

        for (String id : List.of("home", "east", REGISTRAR)) {
            assertThat(getMember(id, "east").getState()).isEqualTo(MEMBER_STATE_RETIRED);
        }
    }

    @Test
    void caReachesEveryPeerWithoutTheRegistrar() {
        federation.isolate(REGISTRAR, Long.MAX_VALUE);
        ChangeCaRequest.Builder request =
                ChangeCaRequest.newBuilder().setCaCertificate("first").setIfVersion(1);
        execute("east", RegistryCommand.newBuilder().setChangeCa(request));
        execute(
                "east",
                RegistryCommand.newBuilder()
                        .setChangeCa(request.clone().setCaCertificate("second").setIfVersion(2)));
        federation.runFor(REPLY_MILLIS);

        assertThat(getRefusal(execute("east", RegistryCommand.newBuilder().setChangeCa(request)))
                        .getMessage())
                .isEqualTo("if_version=1, but the record of east has version 3");
        assertThat(getMember("west", "east").getRecord().getCaCertificate()).isEqualTo("second");
        assertThat(getMember("east", "west").getAppliedRecordVersion()).isEqualTo(3);
        assertThat(getMember("east", REGISTRAR).getAppliedRecordVersion()).isEqualTo(1);
    }

    @Test
    void registrarShowsAMemberWithAnotherFile() {
        adoptRegistrar(createRegistrar(REGISTRAR), "west");

        assertThat(getMember(REGISTRAR, "west").getReport().getProblem()).contains("another registrar file");
        assertThat(getRefusal(execute("west", RegistryCommand.newBuilder().setAdopt(WITHOUT_METERS)))
                        .getCode())
                .isEqualTo(ERROR_CODE_ID_CONFLICT);
    }

    private static ByteString encodeChange(SignedChange change) {
        return StreamMessage.newBuilder()
                .setRegistry(RegistryMessage.newBuilder().setChange(change))
                .build()
                .toByteString();
    }
}
