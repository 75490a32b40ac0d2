package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.Event;
import dev.troth.proto.FalseLeaves;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A scripted home closes three rounds together, each with one pledge of east. */
class ClosureEntryTest extends ScriptedGrants {
    /** The messages that replace the second round's entry. */
    enum Defect {
        MISSING_ENTRY("does not list the receiver's 1 accepted", List::of),
        TWO_DISPOSITIONS("does not list the receiver's 1 accepted", change(entry -> setDispositions(entry, 0x11))),
        NO_DISPOSITION("does not list the receiver's 1 accepted", change(ClosureEntry.Builder::clearDispositions)),
        UNKNOWN_DISPOSITION("has an unknown disposition", change(entry -> setDispositions(entry, 0x0f))),
        UNCONSENTED_STANDBY("cannot be retained as standby", change(entry -> setDispositions(entry, 0x09))),
        MISSING_LOG_HASH("log_hash has 0 bytes", change(ClosureEntry.Builder::clearLogHash)),
        NEGATIVE_CONDITIONAL_KW("conditional_kw=-1", change(entry -> entry.setConditionalKw(-1))),
        OVERSIZED_INPUTS(
                "condition_inputs has more than",
                change(entry -> entry.setConditionInputs(ConditionInputs.newBuilder()
                        .addFalseLeaves(FalseLeaves.newBuilder().setPositions(ByteString.copyFrom(new byte[300])))))),
        FOREIGN_DETAIL(
                "details are out of order",
                change(entry -> entry.addDetails(DispositionDetail.newBuilder().setNumber(2)))),
        EXCESSIVE_KW(
                "is committed for kw=11",
                change(entry -> entry.addDetails(
                        DispositionDetail.newBuilder().setNumber(1).setCommittedKw(11)))),
        TRUNCATED(
                "not a StreamMessage",
                () -> List.of(serializeEntry("second", createEntry()).substring(0, 20))),
        OTHER_ROUND("no summary follows", () -> List.of(serializeEntry("unknown", createEntry())));

        final String reason;

        @SuppressWarnings("ImmutableEnumChecker") // No supplier has state.
        final Supplier<List<ByteString>> messages;

        Defect(String reason, Supplier<List<ByteString>> messages) {
            this.reason = reason;
            this.messages = messages;
        }

        private static Supplier<List<ByteString>> change(UnaryOperator<ClosureEntry.Builder> change) {
            return () -> List.of(serializeEntry("second", change.apply(createEntry())));
        }

        private static ClosureEntry.Builder setDispositions(ClosureEntry.Builder entry, int packed) {
            return entry.setDispositions(ByteString.copyFrom(new byte[] {(byte) packed}));
        }
    }

    @BeforeEach
    void openRounds() {
        for (String name : List.of("first", "second", "third")) {
            openRound(name, Rules.VERSION_6);
        }
    }

    @ParameterizedTest
    @EnumSource
    void rejectsOnlyTheRoundWithTheDefect(Defect defect) {
        int eventCount = listEvents("second").size();

        sendClosure(defect.messages.get());

        assertThat(listRoundsWithEffects()).containsExactly("scripted:first", "scripted:third");
        assertThat(east.listInvalidMessageReasons()).anyMatch(reason -> reason.contains(defect.reason));
        assertThat(listEvents("second")).hasSize(eventCount);
        assertThat(getHeldKw(PLANT)).isEqualTo(10);

        deliver(serializeEntry("second", createEntry()), serializeSummary("second"));

        assertThat(listRoundsWithEffects()).endsWith("scripted:second");
    }

    @Test
    void takesTheFirstOfTwoEntries() {
        sendClosure(List.of(
                serializeEntry("second", createEntry()),
                serializeEntry("second", createEntry().clearLogHash())));

        assertThat(listRoundsWithEffects()).containsExactly("scripted:first", "scripted:second", "scripted:third");
        assertThat(east.listInvalidMessageReasons())
                .containsExactly("round scripted:second already has a closure entry");
    }

    @Test
    void keepsNoEntryForALaterDelivery() {
        deliver(serializeEntry("first", createEntry()));
        deliver(serializeSummary("first"));

        assertThat(listRoundsWithEffects()).isEmpty();
        assertThat(east.listInvalidMessageReasons()).hasSize(2);
    }

    @Test
    void citesTheSummaryInEachEventOfTheOutcome() {
        int eventCount = listEvents("first").size();
        long summarySequence = listEvents("third").getFirst().getParticipation().getSequence() + 3;

        deliver(serializeEntry("first", createEntry()), serializeSummary("first"));

        assertThat(listEvents("first").stream().skip(eventCount))
                .extracting(event -> event.getParticipation().getSequence())
                .containsExactly(summarySequence, summarySequence);
    }

    /** The decline crosses the outcome. It cancels its own 10 kW, and possibly the 5 kW that have a condition. */
    @Test
    void subtractsTheEntrysConditionalKwInANotice() {
        federation.runUntil(DEADLINE);
        federation.execute("east", AGENT, createResponse("east:first-1", EFFECT_RESPONSE_DECLINED));

        deliver(serializeEntry("first", createEntry()), serializeSummary("first"));

        assertThat(east.notices).extracting(EffectNotice::getRemainingKw).containsExactly(85L);
    }

    @Test
    void refusesEachEncodingInARoundOfTheOtherVersion() {
        openRound("old", Rules.VERSION_5);
        Outcome.Builder outcome = createSummary().setLogHash(ScriptedHome.LOG_HASH);
        outcome.getDispositionsBuilder().addNumbers(1).addDispositions(Disposition.DISPOSITION_COMMITTED);
        StreamMessage.Builder message = StreamMessage.newBuilder().setRoundName("first");

        deliver(
                serializeEntry("old", createEntry()),
                serializeSummary("old"),
                message.setConditionalKw(5).build().toByteString(),
                message.setConditionInputs(ConditionInputs.getDefaultInstance())
                        .build()
                        .toByteString(),
                message.setOutcome(outcome).build().toByteString());

        assertThat(listRoundsWithEffects()).isEmpty();
        assertThat(east.listInvalidMessageReasons())
                .hasSize(4)
                .allMatch(reason -> reason.contains("does not exist in rules_version="));
    }

    private void openRound(String name, Rules rules) {
        var round = new ScriptedRound(name, rules, createRoundTerms(10).setProduct("shed"));
        assertThat(round.tryPledge(createFirm(PLANT, 10)).getMessage()).isEmpty();
    }

    private void sendClosure(List<ByteString> secondEntry) {
        List<ByteString> messages = new ArrayList<>();
        messages.add(serializeEntry("first", createEntry()));
        messages.addAll(secondEntry);
        messages.add(serializeEntry("third", createEntry()));
        List.of("first", "second", "third").forEach(name -> messages.add(serializeSummary(name)));
        deliver(messages.toArray(ByteString[]::new));
    }

    private void deliver(ByteString... messages) {
        federation.deliverScripted("east", messages);
    }

    private List<String> listRoundsWithEffects() {
        return east.listEffects().stream().map(Effect::getRoundId).toList();
    }

    private List<Event> listEvents(String roundName) {
        return Promises.filter(east.events, event -> event.getActorId().equals("scripted:" + roundName));
    }

    private static ClosureEntry.Builder createEntry() {
        return ClosureEntry.newBuilder()
                .setDispositions(ByteString.copyFrom(new byte[] {Disposition.DISPOSITION_COMMITTED_VALUE}))
                .setConditionalKw(5)
                .setLogHash(ScriptedHome.LOG_HASH);
    }

    private static Outcome.Builder createSummary() {
        return Outcome.newBuilder()
                .setSummary(OutcomeSummary.newBuilder()
                        .setStatus(ROUND_STATUS_FINALIZED)
                        .setCommittedKw(100)
                        .setDecidedAtMillis(DEADLINE));
    }

    private static ByteString serializeEntry(String roundName, ClosureEntry.Builder entry) {
        return StreamMessage.newBuilder()
                .setRoundName(roundName)
                .setClosureEntry(entry)
                .build()
                .toByteString();
    }

    private static ByteString serializeSummary(String roundName) {
        return StreamMessage.newBuilder()
                .setRoundName(roundName)
                .setOutcome(createSummary())
                .build()
                .toByteString();
    }
}
