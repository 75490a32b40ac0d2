package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Warning;
import org.junit.jupiter.api.Test;

class InvalidWarningTest extends ScriptedHome {
    InvalidWarningTest() {
        super(Rules.VERSION_4);
    }

    @Test
    void rejectsAWarningThatContradictsTheOutcome() {
        announceRound(Rules.VERSION_4, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 100));
        sendWarning(createWarning());
        sendMessage(StreamMessage.newBuilder().setConditionalKw(-1));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED));

        sendWarning(createWarning().setAssuredKw(101));
        sendWarning(createWarning().addUnconfirmedOrganizations("a b"));
        sendWarning(createWarning().addAtRiskNumbers(2));

        assertThat(east.listInvalidMessageReasons())
                .containsExactly(
                        "kind=WARNING requires that round scripted:r has finalized",
                        "conditional_kw=-1 is not from 1 to " + Limits.MAX_PLEDGE_KW * Limits.MAX_PLEDGES_PER_ROUND,
                        "assured_kw=101 is not from 0 to 100",
                        "unconfirmed_organizations has an invalid id, or more than 4096",
                        "number=2 is out of order or is not a pledge of the receiver");
        assertThat(east.warnings).isEmpty();
    }

    @Test
    void acceptsAWarningThatCountsAnUnannouncedCallFromVersion5() {
        announceRound(Rules.VERSION_4, createRoundTerms(100).setMaxKw(300).setStandbyKw(200));
        acceptPledge("p", createFirm("east:plant", 100));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED));
        sendWarning(createWarning().setAssuredKw(200));
        east.rules = Rules.VERSION_5;
        federation.storeCheckpoints();

        sendWarning(createWarning().setAssuredKw(301));
        sendWarning(createWarning().setAssuredKw(300).addAtRiskNumbers(1));

        assertThat(east.listInvalidMessageReasons())
                .containsExactly("assured_kw=200 is not from 0 to 100", "assured_kw=301 is not from 0 to 300");
        assertThat(east.warnings).extracting(EffectWarning::getAssuredKw).containsExactly(100L);
    }

    @Test
    void rejectsAWarningInARoundOfVersion3() {
        announceRound(Rules.VERSION_3, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 100));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED));

        sendWarning(createWarning());
        federation.runFor(60_000);

        assertThat(east.listInvalidMessageReasons())
                .singleElement()
                .asString()
                .contains("does not exist in rules_version=3");
        assertThat(east.warnings).isEmpty();
        assertThat(east.sent.get(TestFederation.SCRIPTED)).noneMatch(StreamMessage::hasProbe);
    }

    private static Warning.Builder createWarning() {
        return Warning.newBuilder().addUnconfirmedOrganizations("west");
    }

    private void sendWarning(Warning.Builder warning) {
        sendMessage(StreamMessage.newBuilder().setWarning(warning));
    }
}
