package dev.troth.core.validation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ValidationTest {
    private static final String PLEDGE =
            "submit_pledge { round_id: 'home:r' name: 'p' terms { resource: 'org:battery' kw: 40 } }";
    private static final String ROUND = "open_round { name: 'r' terms { target_kw: 800 deadline_millis: 1000"
            + " window { start_millis: 2000 end_millis: 3000 } } }";
    private static final String RESOURCE = "put_resource { name: 'battery' terms { capacity_kw: 40 } }";

    static Stream<Arguments> listInvalidCommands() {
        return Stream.of(
                arguments(changePledge("kw: 1000000001"), "kw must be from 1 to 1000000000, but is 1000000001"),
                arguments(changePledge("kw: -1"), "kw must be from 1"),
                arguments(parseCommand(PLEDGE.replace("40", "0")), "kw must be from 1"),
                arguments(changePledge("min_kw: 41"), "min_kw must be from 1 to 40"),
                arguments(changePledge("resource: 'battery'"), "resource must be \"organization:name\""),
                arguments(changePledge("resource: 'org2:battery'"), "resource must belong to org"),
                arguments(changePledge("escrow: 7"), "escrow must be FIRM or SHARED"),
                arguments(changePledge("replaces: 'org:p'"), "replaces is this pledge's own id"),
                arguments(changePledge("condition {}"), "condition must have one of"),
                arguments(changePledge("condition { any_of {} }"), "condition.any_of.conditions must not be empty"),
                arguments(
                        changePledge("condition { all_of { conditions { total_at_least_kw: 1 }"
                                + " conditions { requires_pledge: 'p' } } }"),
                        "condition.all_of.conditions[1].requires_pledge must be"),
                arguments(
                        changePledge("condition { at_least { count: 2 conditions { total_at_least_kw: 1 } } }"),
                        "condition.at_least.count must be from 1 to 1"),
                arguments(changeRound("target_kw: 9223372036854775807"), "target_kw must be from 1"),
                arguments(changeRound("cap_kw: 799"), "cap_kw must be from 800"),
                arguments(changeRound("window { end_millis: 2000 }"), "window.end must be after window.start"),
                arguments(changeRound("window { end_millis: 9000000000 }"), "window must last at most 92 days"),
                arguments(changeRound("window { start_millis: -9223372036854775808 }"), "window.start must be in"),
                arguments(changeRound("deadline_millis: 3000"), "window.end must be after deadline"),
                arguments(changeRound("decide_by_millis: 1000"), "decide_by must be after deadline"),
                arguments(changeRound("grace_millis: -1"), "grace must be positive"),
                arguments(changeRound("audience: 'a b'"), "audience[0] must have"),
                arguments(parseCommand("open_round { name: 'r' terms { target_kw: 1 } }"), "deadline is required"),
                arguments(parseCommand(RESOURCE.replace("40", "0")), "capacity_kw must be from 1"),
                arguments(
                        changeResource("schedule { window { start_millis: 5 end_millis: 9 } }"
                                + " schedule { window { start_millis: 1 end_millis: 6 } }"),
                        "schedule has two entries that overlap"),
                arguments(
                        changeResource("energy_budgets { period { start_millis: 1 end_millis: 2 } energy_kwh: -1 }"),
                        "energy_budgets[0].energy_kwh must be from 0"),
                arguments(parseCommand("cancel_round { round_id: 'home:r' }"), "round_id must belong to org"),
                arguments(parseCommand("respond_to_effect { effect_id: 'org:p' }"), "response must be"),
                arguments(parseCommand("register_token { holder { token_name: 't' } }"), "role must be"),
                arguments(parseCommand("change_key_set { epoch: 1 }"), "key_set is invalid: members has 0 entries"),
                arguments(parseCommand(""), "command is empty"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("listInvalidCommands")
    void namesTheInvalidField(Command command, String expectedMessageStart) {
        ApiError error = Validation.validateCommand(command, "org");

        assertThat(error.getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        assertThat(error.getMessage()).startsWith(expectedMessageStart);
    }

    @Test
    void acceptsMinimalCommands() {
        for (String text : List.of(PLEDGE, ROUND, RESOURCE)) {
            assertThat(Validation.validateCommand(parseCommand(text), "org")).isNull();
        }
    }

    @Test
    void acceptsAConditionAtEachLimitAndRefusesOneBeyondIt() {
        IntFunction<Command> nested = depth -> changePledge("condition {" + " all_of { conditions {".repeat(depth - 1)
                + " total_at_least_kw: 1" + " } }".repeat(depth - 1) + " }");
        IntFunction<Command> wide = nodeCount -> changePledge(
                "condition { any_of {" + " conditions { total_at_least_kw: 1 }".repeat(nodeCount - 1) + " } }");

        assertThat(Validation.validateCommand(nested.apply(16), "org")).isNull();
        assertThat(Validation.validateCommand(nested.apply(17), "org").getMessage())
                .endsWith("the limit is 16 levels");
        assertThat(Validation.validateCommand(wide.apply(1024), "org")).isNull();
        assertThat(Validation.validateCommand(wide.apply(1025), "org").getMessage())
                .endsWith("the limit is 1024 nodes");
    }

    @Test
    void refusesAnUnknownProtobufField() {
        Command.Builder command = parseCommand(PLEDGE).toBuilder();
        command.getSubmitPledgeBuilder()
                .getTermsBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                99,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build());

        assertThat(Validation.validateCommand(command.build(), "org").getMessage())
                .isEqualTo("terms has the unknown field number 99");
    }

    @Test
    void refusesAnOfferOfAnotherOrganizationsResource() {
        Offer offer = Offer.newBuilder()
                .setName("p")
                .setProduct("shed")
                .setTerms(parseCommand(PLEDGE).getSubmitPledge().getTerms())
                .build();

        assertThat(Validation.validateOffer(offer, "org")).isNull();
        assertThat(Validation.validateOffer(offer, "or").getMessage()).startsWith("resource must belong to or,");
    }

    @Test
    void truncatesAQuotedValueAndMasksItsControlCharacters() {
        String message = Validation.validateCommand(changePledge("resource: 'a\\n" + "x".repeat(9_000) + "'"), "org")
                .getMessage();

        assertThat(message).contains("\"a?xxx").endsWith("...\"").hasSizeLessThan(300);
    }

    @Test
    void keepsEnergyWithinALong() {
        long periodEnergy = Math.multiplyExact(Limits.MAX_PLEDGE_KW, Limits.MAX_ENERGY_PERIOD_MILLIS);

        assertThat(Math.multiplyExact(Limits.MAX_PLEDGE_KW, Limits.MAX_WINDOW_MILLIS))
                .isPositive();
        assertThat(Math.multiplyExact(Limits.MAX_ENERGY_KWH, 3_600_000)).isLessThan(periodEnergy);
        assertThat(periodEnergy).isLessThan(Long.MAX_VALUE / 3);
    }

    @Test
    void givesExplicitAndImplicitDefaultsOneCanonicalForm() {
        RoundTerms implicitRound = changeRound("audience: 'b' audience: 'a' audience: 'b'")
                .getOpenRound()
                .getTerms();
        RoundTerms explicitRound = changeRound(
                        "audience: 'a' audience: 'b' product: 'shed' grace_millis: 3000 confirm_firm_pledges: true")
                .getOpenRound()
                .getTerms();
        PledgeTerms implicitPledge = parseCommand(PLEDGE).getSubmitPledge().getTerms();
        PledgeTerms explicitPledge =
                changePledge("min_kw: 40 escrow: ESCROW_FIRM").getSubmitPledge().getTerms();

        assertThat(Defaults.apply(implicitRound)).isEqualTo(explicitRound).isEqualTo(Defaults.apply(explicitRound));
        assertThat(Defaults.apply(implicitPledge)).isEqualTo(Defaults.apply(explicitPledge));
    }

    private static Command changePledge(String terms) {
        return mergeTerms(PLEDGE, "submit_pledge", terms);
    }

    private static Command changeRound(String terms) {
        return mergeTerms(ROUND, "open_round", terms);
    }

    private static Command changeResource(String terms) {
        return mergeTerms(RESOURCE, "put_resource", terms);
    }

    private static Command mergeTerms(String validCommand, String kind, String terms) {
        return parseCommand(validCommand).toBuilder()
                .mergeFrom(parseCommand(kind + " { terms { " + terms + " } }"))
                .build();
    }

    private static Command parseCommand(String text) {
        try {
            return TextFormat.parse(text, Command.class);
        } catch (TextFormat.ParseException exception) {
            throw new IllegalArgumentException(text, exception);
        }
    }
}
