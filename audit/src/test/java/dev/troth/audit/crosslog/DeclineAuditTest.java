package dev.troth.audit.crosslog;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.DeliveryHistory;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("createHistories")
class DeclineAuditTest extends AuditScenario {
    private final DeliveryHistory history;
    private final Set<RoundEvent.KindCase> expectedKinds;

    DeclineAuditTest(DeliveryHistory history, Set<RoundEvent.KindCase> expectedKinds) {
        super(history);
        this.history = history;
        this.expectedKinds = expectedKinds;
    }

    static Stream<Arguments> createHistories() {
        return Stream.of(
                Arguments.of(
                        DeliveryHistory.run(Rules.VERSION_3),
                        EnumSet.range(RoundEvent.KindCase.CONFIRMATION_REQUESTED, RoundEvent.KindCase.ASKED_EARLY)),
                Arguments.of(
                        DeliveryHistory.run(Rules.VERSION_4),
                        EnumSet.of(
                                RoundEvent.KindCase.ACTIVATION_APPLIED,
                                RoundEvent.KindCase.NOTICE_SENT,
                                RoundEvent.KindCase.WARNING_SENT,
                                RoundEvent.KindCase.READINESS_CHANGED)));
    }

    @Test
    void provesAHistoryWithEveryKindOfFailedDelivery() throws Exception {
        Set<Object> observed = new HashSet<>();
        history.getOrganizations()
                .forEach(organization -> faults.put(
                        organization.getId(),
                        event -> observed.addAll(List.of(
                                event.getRound().getKindCase(),
                                event.getRound().getDecided().getSummary().getAbortReason(),
                                event.getEscrow().getKindCase(),
                                event.getEscrow().getResolved().getDisposition(),
                                event.getEscrow().getNoticeIssued().getReason()))));

        assertThat(runAudit()).isEqualTo(new CrossLogAudit.Report(12, 14, 3, 0, List.of(), List.of()));
        assertThat(observed)
                .containsAll(expectedKinds)
                .containsAll(EnumSet.complementOf(EnumSet.of(NoticeReason.UNRECOGNIZED)))
                .contains(ABORT_REASON_EXPIRED, DISPOSITION_DECLINED, EscrowEvent.KindCase.COMMITMENTS_PRUNED);
    }

    @Test
    void findsADeclineThatTheHomeIgnored() throws Exception {
        dropEvents(
                "a",
                event -> event.getActorId().equals(DeliveryHistory.DECLINED_ROUND)
                        && event.getRound().hasEffectReported());
        assertViolation(Promise.ANNOUNCED_DECLINES, "has logged a decline of pledge b:line");
    }

    @Test
    void findsADeclineWithoutANotice() throws Exception {
        for (String organizationId : List.of("a", "b", "c")) {
            dropEvents(
                    organizationId,
                    event -> event.getActorId().equals(DeliveryHistory.DECLINED_ROUND)
                            && (event.getRound().hasNoticeSent()
                                    || event.getParticipation().hasNoticeReceived()));
        }
        assertViolation(Promise.ANNOUNCED_DECLINES, "sent no notice for declined pledge b:line");
    }

    @Test
    void findsANoticeThatWasReceivedAndIgnored() throws Exception {
        dropEvents(
                "c",
                event -> event.getActorId().equals(DeliveryHistory.DECLINED_ROUND)
                        && event.getParticipation().hasNoticeReceived());
        assertViolation(Promise.ANNOUNCED_DECLINES, "c applied other notices of round a:declined");
    }

    @Test
    void findsALostConditionThatWasNotPassedOn() throws Exception {
        dropEvents("c", event -> event.getEscrow().hasConditionLost());
        assertViolation(Promise.ANNOUNCED_DECLINES, "pledge c:dependent has lost its condition");
    }

    @Test
    void findsASettledRoundThatLacksADeferredEffect() throws Exception {
        dropEvents("a", event -> event.getRound().hasActivated());
        dropEvents(
                "c",
                event -> event.getEscrow().hasEffectIssued()
                        && event.getEscrow().getPledgeName().equals("activated"));
        assertViolation(Promise.ATOMIC_EFFECTS, "is settled, and the effect of pledge c:activated is neither");
    }

    @Test
    void findsAnEffectAfterItsWindow() throws Exception {
        issueInsteadOfNotice("b", "expired");
        assertViolation(Promise.ATOMIC_EFFECTS, "b:expired was issued after its window had ended");
    }

    @Test
    void findsAnEffectAfterItsDecline() throws Exception {
        issueInsteadOfNotice("c", "waiting");
        assertViolation(Promise.ATOMIC_EFFECTS, "c:waiting was issued after it was cancelled");
    }

    @Test
    void findsDeclinedCapacityThatIsCommittedAgain() throws Exception {
        faults.put("b", event -> {
            if (event.getParticipation().hasAnnounced() && event.getActorId().equals(DeliveryHistory.STALE_ROUND)) {
                Window.Builder window =
                        event.getParticipationBuilder().getAnnouncedBuilder().getWindowBuilder();
                window.setStartMillis(window.getStartMillis() - 1);
            }
        });
        assertViolation(Promise.NO_DOUBLE_COUNT, "110 kW of a capacity of 100 kW");
    }

    private void dropEvents(String organizationId, Predicate<Event.Builder> filter) {
        faults.put(organizationId, event -> {
            if (filter.test(event)) {
                event.clearKind();
            }
        });
    }

    private void issueInsteadOfNotice(String organizationId, String pledgeName) {
        faults.put(organizationId, event -> {
            if (event.getEscrow().hasNoticeIssued()
                    && event.getEscrow().getPledgeName().equals(pledgeName)) {
                event.getEscrowBuilder().getEffectIssuedBuilder().setKw(10);
            }
        });
    }
}
