package dev.troth.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.checker.Check;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test plants one defect in the closures of rules version 6, and expects the check of closures to fail. */
class ClosureCheckerTest extends CheckerScenario {
    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    enum EntryDefect {
        OTHER_DISPOSITIONS(entry -> entry.setDispositions(ByteString.copyFrom(new byte[] {0x21, 0x43}))),
        MISSING_DETAILS(ClosureEntry.Builder::clearDetails),
        MISSING_CONDITIONAL_KW(ClosureEntry.Builder::clearConditionalKw),
        OTHER_CONDITION_INPUTS(entry -> entry.getConditionInputsBuilder().setParticipantCount(7)),
        MISSING_DEFERRAL(ClosureEntry.Builder::clearHasDeferredEffects),
        MISSING_LOG_HASH(ClosureEntry.Builder::clearLogHash);

        private final Consumer<ClosureEntry.Builder> edit;

        EntryDefect(Consumer<ClosureEntry.Builder> edit) {
            this.edit = edit;
        }
    }

    ClosureCheckerTest() {
        super(Rules.VERSION_6);
    }

    @Test
    void passesACorrectRun() {
        List.of("home", "east", "west").forEach(id -> run.recordFeed(id, List::of));

        assertThat(run.createChecker()
                        .withReplay(LogReplay::new)
                        .check(run.history, run.getLogs())
                        .violations())
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void catchesAnEntryThatDiffersFromTheDecision(EntryDefect defect) {
        run.editMessages(
                "home",
                StreamMessage::hasClosureEntry,
                message -> defect.edit.accept(message.getClosureEntryBuilder()));

        assertViolation(Check.CLOSURES, "an entry that is not its part of the decision");
    }

    @Test
    void catchesAMissingEntry() {
        run.editMessages("home", matchMain(StreamMessage::hasClosureEntry), StreamMessage.Builder::clearKind);

        assertViolation(Check.CLOSURES, "sent east no entry for round_name=main");
    }

    @Test
    void catchesAMissingSummary() {
        run.editMessages("home", matchMain(StreamMessage::hasOutcome), StreamMessage.Builder::clearKind);

        assertViolation(Check.CLOSURES, "sent west no summary for round_name=main");
    }

    @Test
    void catchesASummaryWithAPrivateField() {
        run.editMessages(
                "home",
                matchMain(StreamMessage::hasOutcome),
                message -> message.getOutcomeBuilder().setHasDeferredEffects(true));

        assertViolation(Check.CLOSURES, "a summary that is not exactly the decision's");
    }

    @Test
    void catchesANoticeBeforeTheSummary() {
        run.editMessages("home", matchMain(StreamMessage::hasClosureEntry), StreamMessage.Builder::getNoticeBuilder);

        assertViolation(Check.CLOSURES, "kind=NOTICE out of order");
    }

    @Test
    void catchesAnOutcomeThatCitesAnotherMessage() {
        run.editEvent(
                "east",
                event -> event.getParticipation().hasOutcomeApplied(),
                event -> event.getParticipationBuilder()
                        .setSequence(event.getParticipation().getSequence() - 1));

        assertViolation(Check.CLOSURES, "that its closure does not have");
    }

    private static Predicate<StreamMessage> matchMain(Predicate<StreamMessage> filter) {
        return filter.and(message -> message.getRoundName().equals("main"));
    }
}
