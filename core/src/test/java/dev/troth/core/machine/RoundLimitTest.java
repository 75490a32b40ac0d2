package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.RunningClock;
import dev.troth.core.actor.Streams;
import dev.troth.core.escrow.ParticipationHost;
import dev.troth.core.escrow.Resources;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.round.RoundHost;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Announce;
import dev.troth.proto.ApiError;
import dev.troth.proto.MachineRow;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundLimitTest {
    private static final long TWO_ROUNDS_BYTES = 1_024;

    private final MemoryStateStore store = new MemoryStateStore();
    private final EventLog log = new EventLog();

    @Test
    void refusesANewRoundRetryablyUntilAnotherSettles() {
        RoundHost host = loadHost();
        assertThat(openRound(host, "first")).isNull();
        assertThat(openRound(host, "second")).isNull();

        ApiError refusal = getRefusal(openRound(host, "third"));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(refusal.getRetryable()).isTrue();
        assertThat(refusal.getMessage()).contains("unsettled rounds", "1024 bytes");
        assertThat(openRound(host, "second")).as("a retry of an open round").isNull();
        settleRound(host, "first");
        assertThat(openRound(host, "third")).isNull();
        assertThat(openRound(host, "fourth")).isNotNull();
    }

    @Test
    void countsTheSameRoundsAfterARestart() {
        RoundHost host = loadHost();
        openRound(host, "settled");
        openRound(host, "open");
        settleRound(host, "settled");
        storeChanges(host.getTable());

        RoundHost restarted = loadHost();

        assertThat(openRound(restarted, "third")).isNull();
        assertThat(openRound(restarted, "fourth")).isNotNull();
    }

    @Test
    void ignoresOneHomesAnnouncementsBeyondItsLimitUntilAnOutcomeArrives() throws Exception {
        ParticipationHost host = loadParticipations();
        announceRound(host, "faulty", "first");
        announceRound(host, "faulty", "second");

        assertThatThrownBy(() -> announceRound(host, "faulty", "third")).isInstanceOf(InvalidMessageException.class);
        assertThat(host.getTable().find("faulty:third")).isNull();
        announceRound(host, "honest", "first");
        host.recordEvent(
                host.getTable().find("faulty:first"),
                ParticipationEvent.newBuilder()
                        .setOutcomeApplied(OutcomeSummary.newBuilder().setStatus(ROUND_STATUS_ABORTED))
                        .build());
        announceRound(host, "faulty", "fourth");
    }

    @Test
    void countsTheSameAnnouncementsAfterARestart() throws Exception {
        ParticipationHost host = loadParticipations();
        announceRound(host, "faulty", "first");
        storeChanges(host.getTable());

        ParticipationHost restarted = loadParticipations();

        assertThatThrownBy(() -> announceRound(restarted, "faulty", "with-audience", "own"))
                .isInstanceOf(InvalidMessageException.class);
        announceRound(restarted, "faulty", "second");
    }

    @Test
    void lowersTheLimitAsTheFederationGrowsAndAllowsAHomeThatKnowsFewerMembers() throws Exception {
        List<String> members =
                IntStream.range(0, 16).mapToObj(index -> "m" + (10 + index)).toList();
        RoundHost host = loadHost();
        ParticipationHost participations = loadParticipations();
        log.beginBlock(1, START, Rules.VERSION_2, ByteString.EMPTY);
        StreamMessage message = StreamMessage.newBuilder()
                .setAnnounce(
                        Announce.newBuilder().setTerms(createRoundTerms(10)).setRulesVersion(2))
                .build();

        assertThat(host.openRound(
                        OPERATOR, createOpen("home:a", createRoundTerms(10)).getOpenRound(), members, Set.of()))
                .isNull();
        assertThat(getRefusal(host.openRound(
                                OPERATOR,
                                createOpen("home:b", createRoundTerms(10)).getOpenRound(),
                                members,
                                Set.of()))
                        .getMessage())
                .contains("512 bytes, at");
        participations.handleAnnounce(new InboundMessage("peer", 0, "peer:a", message), Set.of(), 16);
        participations.handleAnnounce(new InboundMessage("peer", 1, "peer:b", message), Set.of(), 16);
        participations.handleAnnounce(new InboundMessage("other", 0, "other:a", message), Set.of(), 32);
        assertThatThrownBy(() ->
                        participations.handleAnnounce(new InboundMessage("other", 1, "other:b", message), Set.of(), 32))
                .isInstanceOf(InvalidMessageException.class);
    }

    @Test
    void reservesTheEndOfTheLimitForOtherSubjectsAcrossARestart() {
        RoundHost host = loadHost(Rules.NEWEST, 64 * TWO_ROUNDS_BYTES);
        for (int index = 0; index < 126; index++) {
            assertThat(openRound(host, "r" + index)).isNull();
        }
        assertThat(openRound(host, "excess")).isNotNull();
        storeChanges(host.getTable());
        RoundHost restarted = loadHost(Rules.NEWEST, 64 * TWO_ROUNDS_BYTES);

        ApiError refusal = getRefusal(openRound(restarted, "excess"));
        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(refusal.getMessage()).contains("subject=operator");
        assertThat(restarted.openRound(
                        ADMIN,
                        createOpen("home:other", createRoundTerms(10)).getOpenRound(),
                        List.of("home"),
                        Set.of()))
                .isNull();
        settleRound(restarted, "r0");
        settleRound(restarted, "r1");
        assertThat(openRound(restarted, "excess")).isNull();
    }

    private void storeChanges(ActorTable<?> table) {
        log.endBlock();
        List<RowSource> sources = new ArrayList<>();
        table.captureChanges(1, sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        store.write(rows);
    }

    private ParticipationHost loadParticipations() {
        log.beginBlock(1, START, Rules.VERSION_1, ByteString.EMPTY);
        return new ParticipationHost("org-0", store, log, new Resources(store), 0, TWO_ROUNDS_BYTES, _ -> {});
    }

    private static void announceRound(ParticipationHost host, String homeId, String name, String... audience)
            throws InvalidMessageException {
        StreamMessage message = StreamMessage.newBuilder()
                .setAnnounce(Announce.newBuilder().setTerms(createRoundTerms(10).addAllAudience(List.of(audience))))
                .build();
        host.handleAnnounce(new InboundMessage(homeId, 0, homeId + ":" + name, message), Set.of(), 16);
    }

    private RoundHost loadHost() {
        return loadHost(Rules.VERSION_1, TWO_ROUNDS_BYTES);
    }

    private RoundHost loadHost(Rules rules, long maxRoundBytes) {
        log.beginBlock(1, START, rules, ByteString.EMPTY);
        Streams streams = new Streams("home", rules, List.of());
        return new RoundHost(
                "home",
                store,
                log,
                streams,
                new PeerProbes("home", log, streams, List.of()),
                new RunningClock(MachineRow.getDefaultInstance()),
                maxRoundBytes,
                Long.MAX_VALUE,
                MachineRow.getDefaultInstance(),
                _ -> false,
                _ -> false);
    }

    private static CommandResult openRound(RoundHost host, String name) {
        return host.openRound(
                OPERATOR, createOpen("home:" + name, createRoundTerms(10)).getOpenRound(), List.of("home"), Set.of());
    }

    private static void settleRound(RoundHost host, String name) {
        host.cancelRound(OPERATOR, "home:" + name);
        host.getScheduler().fireTimers(Long.MAX_VALUE);
    }
}
