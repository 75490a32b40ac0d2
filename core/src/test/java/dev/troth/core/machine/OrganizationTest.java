package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAUTHENTICATED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static dev.troth.proto.Role.ROLE_AUDITOR;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_ACKNOWLEDGE;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_END_OF_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Resource;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Rules.class)
class OrganizationTest extends Scenario {
    OrganizationTest(Rules rules) {
        super(rules);
    }

    @Test
    void refusesTheCommandsOfARevokedToken() {
        putResources(40, "home:plant");
        openRound("home:peak", createRoundTerms(10));
        federation.execute("home", ADMIN, createRegistration(AGENT));

        federation.execute("home", ADMIN, createRevocation("agent"));

        assertThat(getRefusal(submitPledge("home:peak", "p", createFirm("home:plant", 10)))
                        .getCode())
                .isEqualTo(ERROR_CODE_UNAUTHENTICATED);
        CommandResult.OfToken repeated =
                (CommandResult.OfToken) federation.execute("home", ADMIN, createRegistration(AGENT));
        assertThat(repeated.token().getRevoked())
                .as("a retried creation does not undo the revocation")
                .isTrue();
        assertThat(getRefusal(federation.execute("home", ADMIN, createRevocation("admin")))
                        .getMessage())
                .contains("last admin token");
    }

    @Test
    void refusesTheAdmissionOfARevokedTokenFromVersion3() {
        Caller revoked = createCaller("admin-2", Role.ROLE_ADMIN);
        federation.execute("home", ADMIN, createRegistration(revoked));
        federation.execute("home", ADMIN, createRevocation("admin-2"));
        Command add = Command.newBuilder()
                .setAddOrganization(Organization.newBuilder().setId("south").setKeySet(createKeySet(0)))
                .build();

        CommandResult result = federation.execute("home", revoked, add);

        TestOrganization home = federation.getOrganization("home");
        boolean isRefused = home.rules.includes(Rules.VERSION_3);
        assertThat(getRefusal(result).getCode())
                .isEqualTo(isRefused ? ERROR_CODE_UNAUTHENTICATED : ERROR_CODE_UNSPECIFIED);
        assertThat(home.events)
                .filteredOn(event -> event.getOrganization().hasOrganizationAdded())
                .hasSize(isRefused ? 0 : 1);
    }

    @Test
    void limitsEachRoleToItsCommands() {
        putResources(40, "home:plant");
        Caller auditor = createCaller("agent", ROLE_AUDITOR);

        assertThat(List.of(
                        federation.execute("home", AGENT, createOpen("home:peak", createRoundTerms(10))),
                        federation.execute("home", AGENT, createPut("home:new", createResourceTerms(40))),
                        federation.execute(
                                "home",
                                AGENT,
                                createPut("home:plant", createResourceTerms(40).addAgents("friend"))),
                        federation.execute("home", OPERATOR, createRegistration(AGENT)),
                        federation.execute(
                                "home", auditor, createSubmit("home:peak", "p", createFirm("home:plant", 1)))))
                .allMatch(result -> getRefusal(result).getCode() == ERROR_CODE_PERMISSION_DENIED);
        assertThat(federation.execute("home", AGENT, createPut("home:plant", createResourceTerms(30))))
                .isInstanceOf(CommandResult.OfResource.class);
    }

    @Test
    void namesTheFieldOfARoundThatCannotOpen() {
        assertThat(getRefusal(federation.execute(
                                "home",
                                OPERATOR,
                                createOpen("home:r", createRoundTerms(1).setDeadlineMillis(START))))
                        .getMessage())
                .startsWith("deadline");
        assertThat(getRefusal(federation.execute(
                                "home",
                                OPERATOR,
                                createOpen("home:r", createRoundTerms(1).addAudience("nobody"))))
                        .getMessage())
                .startsWith("audience");
    }

    @Test
    void endsAKeyEpochOnEveryStream() {
        Command change = Command.newBuilder().setChangeKeySet(createKeySet(1)).build();
        Command skip = Command.newBuilder().setChangeKeySet(createKeySet(3)).build();

        BlockOutput output = federation.executeCommands("home", ADMIN, List.of(change, change, skip));

        assertThat(output.nextKeySet()).isEqualTo(change.getChangeKeySet());
        assertThat(output.results().getFirst())
                .extracting(result -> getRefusal(result).getCode())
                .containsExactly(ERROR_CODE_UNSPECIFIED, ERROR_CODE_UNSPECIFIED, ERROR_CODE_INVALID_STATE);
        assertThat(federation.getOrganization("home").sent)
                .hasSize(5)
                .allSatisfy((_, messages) -> assertThat(messages)
                        .extracting(StreamMessage::getControl)
                        .containsExactly(STREAM_CONTROL_END_OF_EPOCH));
    }

    @Test
    void announcesToANewOrganizationFromTheNextBlock() {
        Command add = Command.newBuilder()
                .setAddOrganization(Organization.newBuilder().setId("south").setKeySet(createKeySet(0)))
                .build();

        federation.executeCommands("home", ADMIN, List.of(add, createOpen("home:before", createRoundTerms(1))));
        openRound("home:after", createRoundTerms(1));

        assertThat(federation.getOrganization("home").sent.get("south"))
                .extracting(StreamMessage::getRoundName)
                .containsExactly("after");
    }

    @Test
    void acknowledgesOnceAndThenStaysIdle() {
        openRound("home:peak", createRoundTerms(1).setDeadlineMillis(START + HOUR));

        federation.runFor(10_000);

        assertThat(federation.getOrganization("east").sent.get("home"))
                .extracting(StreamMessage::getControl)
                .containsExactly(STREAM_CONTROL_ACKNOWLEDGE);
        assertThat(federation.getOrganization("home").sent.get("east")).hasSize(1);
        assertThat(federation.getOrganization("east").getNextTimerMillis()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void pagesThroughRoundsAndResources() {
        for (int index = 0; index < 5; index++) {
            openRound("home:r" + index, createRoundTerms(1).setDeadlineMillis(DEADLINE - index * 1_000L));
            putResources(1, "east:plant" + index);
        }
        federation.runUntil(DEADLINE - 1_500);
        federation.storeCheckpoints();
        TestOrganization east = federation.getOrganization("east");

        assertThat(listRoundIds(east, /* decided= */ false)).containsExactly("home:r1", "home:r0");
        assertThat(listRoundIds(east, /* decided= */ true)).containsExactly("home:r2", "home:r3", "home:r4");
        String cursor = east.query(queries -> queries.listResources("", 3)).getNextCursor();
        assertThat(east.query(queries -> queries.listResources(cursor, 3)).getResourcesList())
                .extracting(Resource::getId)
                .containsExactly("east:plant3", "east:plant4");
        assertThatThrownBy(() -> east.query(queries -> queries.listRounds(false, "12_x", 1)))
                .isInstanceOf(ApiException.class);
    }

    private static List<String> listRoundIds(TestOrganization organization, boolean decided) {
        List<String> roundIds = new ArrayList<>();
        String cursor = "";
        do {
            String after = cursor;
            ListRoundsResponse page = organization.query(queries -> queries.listRounds(decided, after, 1));
            page.getRoundsList().forEach(round -> roundIds.add(round.getId()));
            cursor = page.getNextCursor();
        } while (!cursor.isEmpty());
        return roundIds;
    }

    static KeySet createKeySet(long epoch) {
        SplittableRandom random = new SplittableRandom(epoch);
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        for (int index = 1; index <= 3; index++) {
            keySet.addMembers(Member.newBuilder()
                    .setId("replica-" + index)
                    .setPublicKey(SigningKey.generate(random).getPublicKey())
                    .setPeerAddress("replica-" + index + ".test:1")
                    .setUrl("https://replica-" + index + ".test:2"));
        }
        return keySet.build();
    }

    private static Command createRegistration(Caller holder) {
        return Command.newBuilder()
                .setRegisterToken(RegisterToken.newBuilder()
                        .setHolder(holder)
                        .setSecretHash(Hashes.sha256(holder.toByteString())))
                .build();
    }

    private static Command createRevocation(String name) {
        return Command.newBuilder()
                .setRevokeToken(RevokeTokenRequest.newBuilder().setName(name))
                .build();
    }
}
