package dev.troth.core.round;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.StreamsView;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.proto.Confirm;
import dev.troth.proto.Confirmed;
import dev.troth.proto.MachineRow;
import dev.troth.proto.PeerConfirmationRow;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.SharedAnswers;
import dev.troth.proto.StreamMessage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges Confirm and Confirmed for all the rounds of a home. A block sends each organization at most one Confirm, and
 * a round logs the answers that it needs when it is next evaluated.
 */
public final class SharedConfirmations {
    private static final int MIN_REPEAT_INTERVAL_MILLIS = 25;

    /** A home decides fewer rounds at one deadline before their first answers are stale. */
    private static final int MIN_ROUND_COUNT_TO_REPEAT = 256;

    /** A low estimate, which gives the time for which a burst's Confirm is repeated. */
    private static final int DECISIONS_PER_MILLI = 8;

    /** A round that waits for a lock expects its next vote within this many repetitions. */
    private static final int REPEAT_COUNT_WHILE_CONTENDED = 6;

    private final String homeId;
    private final EventLog log;
    private final StreamsView streams;
    private final Consumer<RoundActor> requestEvaluation;
    private final RoundTrips roundTrips;
    private final MeasuredLeads leads;

    /** Each peer has its own stream, so no output depends on the order of iteration. */
    private final Map<String, PeerConfirmation> peers = new HashMap<>();

    SharedConfirmations(
            String homeId, EventLog log, StreamsView streams, MachineRow row, Consumer<RoundActor> requestEvaluation) {
        this.homeId = homeId;
        this.log = log;
        this.streams = streams;
        this.requestEvaluation = requestEvaluation;
        roundTrips = new RoundTrips(row.getRoundTripsList());
        leads = new MeasuredLeads(homeId, roundTrips);
        row.getConfirmationsList().forEach(peer -> peers.put(peer.getPeerId().intern(), new PeerConfirmation(peer)));
    }

    /** Takes a Confirm or a Confirmed. */
    public void handleMessage(InboundMessage inbound) throws InvalidMessageException {
        StreamMessage message = inbound.message();
        if (!message.getRoundName().isEmpty() || !message.getTermsHash().isEmpty()) {
            throw new InvalidMessageException("kind=" + message.getKindCase() + " has a round_name or a terms_hash");
        }
        if (message.hasConfirm()) {
            Confirmed.Builder answer = Confirmed.newBuilder()
                    .setRequestTimeMillis(message.getConfirm().getTimeMillis());
            streams.send(
                    inbound.sender(),
                    "",
                    StreamMessage.newBuilder().setConfirmed(answer).build());
            return;
        }
        PeerConfirmation peer = peers.get(inbound.sender());
        if (peer == null) {
            throw new InvalidMessageException("no Confirm was sent to the sender");
        }
        peer.recordAnswer(inbound, log.getTimeMillis(), log.getHeight()).stream()
                .filter(round -> ConfirmationRules.awaitsAnswer(
                        round, inbound.sender(), peer.getAnswer().requestMillis()))
                .forEach(requestEvaluation);
        roundTrips.addSample(inbound.sender(), peer.getAnswer().roundTripMillis());
    }

    /** Call it after the block's last evaluation. */
    void sendDueRequests() {
        long nowMillis = log.getTimeMillis();
        peers.forEach((peerId, peer) -> {
            if (peer.getDueMillis(getRepeatIntervalMillis(peerId)) <= nowMillis) {
                peer.recordRequest(nowMillis);
                Confirm.Builder request = Confirm.newBuilder().setTimeMillis(nowMillis);
                streams.send(
                        peerId,
                        "",
                        StreamMessage.newBuilder().setConfirm(request).build());
            }
        });
    }

    public long getNextTimerMillis() {
        long nextMillis = TimerQueue.NEVER;
        for (var entry : peers.entrySet()) {
            nextMillis = Math.min(nextMillis, entry.getValue().getDueMillis(getRepeatIntervalMillis(entry.getKey())));
        }
        return nextMillis;
    }

    /** Returns the fields of the machine's row that the constructor reads. */
    public MachineRow toRow() {
        MachineRow.Builder row = MachineRow.newBuilder().addAllRoundTrips(roundTrips.toRows());
        new TreeMap<>(peers).forEach((peerId, peer) -> row.addConfirmations(peer.toRow(peerId)));
        return row.build();
    }

    MeasuredLeads getLeads() {
        return leads;
    }

    /** Votes give an organization its first lead. Later they would only fill its samples with the delays of a burst. */
    void sampleVotes(RoundActor round, InboundMessage inbound) {
        long requestMillis = inbound.message().getVotes().getRequestTimeMillis();
        if (requestMillis > 0
                && round.getRules().has(Feature.EARLY_REQUESTS)
                && !inbound.sender().equals(homeId)
                && findAnswer(inbound.sender()) == null) {
            roundTrips.addSample(inbound.sender(), log.getTimeMillis() - requestMillis);
        }
    }

    /** Plans the Confirm messages that {@code event} asks for. Requires that the round has applied it. */
    void planRequests(RoundActor round, RoundEvent event) {
        Confirmations confirmations = round.findConfirmations();
        if (confirmations == null || !(event.hasAskedEarly() || event.hasConfirmationRequested())) {
            return;
        }
        int roundCount = leads.countRounds(round.getDeadlineMillis());
        long repeatUntilMillis = roundCount < MIN_ROUND_COUNT_TO_REPEAT
                ? 0
                : Math.max(round.getDeadlineMillis(), log.getTimeMillis()) + roundCount / DECISIONS_PER_MILLI;
        for (String peerId : event.hasAskedEarly()
                ? event.getAskedEarly().getOrganizationIdsList()
                : event.getConfirmationRequested().getOrganizationIdsList()) {
            int index = round.getAudience().findIndex(peerId);
            if (confirmations.owesAnswer(index)) {
                long requestMillis = Math.max(confirmations.getRequiredRequestMillis(index), log.getTimeMillis());
                getPeer(peerId).planRequest(requestMillis, repeatUntilMillis);
            }
        }
    }

    /** Returns the event with the answers that {@code round} has not logged, or null if it needs none of them. */
    @Nullable
    RoundEvent collectAnswers(RoundActor round) {
        Confirmations confirmations = round.findConfirmations();
        if (confirmations == null || !round.hasClosing()) {
            return null;
        }
        BitSet stale = confirmations.findStale(log.getTimeMillis());
        if (stale.isEmpty()) {
            return null;
        }
        SharedAnswers.Builder answers = SharedAnswers.newBuilder();
        boolean isNeeded = false;
        BitSet owners = round.getPledges().getOwners();
        for (int index = owners.nextSetBit(0); index >= 0; index = owners.nextSetBit(index + 1)) {
            String peerId = round.getAudience().getOrganizationId(index);
            PeerConfirmation.Answer answer = findAnswer(peerId);
            if (answer != null && confirmations.acceptsAnswer(index, answer.requestMillis())) {
                isNeeded |= stale.get(index);
                answers.addOrganizationIds(peerId)
                        .addAgeMillis(log.getTimeMillis() - answer.requestMillis())
                        .addRoundTripMillis(answer.roundTripMillis())
                        .addSequences(answer.sequence())
                        .addHeightDistances(log.getHeight() - answer.height());
            }
        }
        return isNeeded ? RoundEvent.newBuilder().setConfirmed(answers).build() : null;
    }

    /** Has the answers that {@code round} awaits start its evaluation. Call it after an evaluation and after loading. */
    void registerWaitingRound(RoundActor round) {
        Confirmations confirmations = round.findConfirmations();
        if (confirmations != null && round.hasClosing()) {
            confirmations.findOwing().stream()
                    .forEach(index -> getPeer(round.getAudience().getOrganizationId(index))
                            .addWaitingRound(round, confirmations.getRequiredRequestMillis(index)));
        }
    }

    /** Keeps the owners of a round that waits for a lock fresh, or each link of a chain would take two round trips. */
    void repeatRequestsIfContended(RoundActor round) {
        if (round.findConfirmations() != null
                && RoundTimers.isGraceRunning(round)
                && round.getVotes().isContended()) {
            streamPeerIds(round)
                    .forEach(peerId -> getPeer(peerId)
                            .repeatUntil(log.getTimeMillis()
                                    + REPEAT_COUNT_WHILE_CONTENDED * getRepeatIntervalMillis(peerId)));
        }
    }

    /**
     * Asks the owners one round trip before the grace of a waiting round ends, so that it can decide then.
     *
     * @return when to call it again
     */
    long planRequestsForGraceEnd(RoundActor round) {
        if (round.findConfirmations() == null || !RoundTimers.isGraceRunning(round)) {
            return TimerQueue.NEVER;
        }
        long graceEndMillis = round.getClosing().getGraceEndMillis();
        if (log.getTimeMillis() < graceEndMillis - Leads.MAX_MILLIS) {
            return graceEndMillis - Leads.MAX_MILLIS;
        }
        streamPeerIds(round)
                .forEach(peerId -> getPeer(peerId).planRequest(graceEndMillis - roundTrips.getLeadMillis(peerId), 0));
        return TimerQueue.NEVER;
    }

    private static Stream<String> streamPeerIds(RoundActor round) {
        return round.getPledges().getOwners().stream()
                .filter(index -> index != round.getHomeIndex())
                .mapToObj(round.getAudience()::getOrganizationId);
    }

    /** An answer is then at most 1.5 round trips old, and the bound is 2. */
    private long getRepeatIntervalMillis(String peerId) {
        return Math.max(roundTrips.getLeadMillis(peerId) / 2, MIN_REPEAT_INTERVAL_MILLIS);
    }

    private PeerConfirmation.@Nullable Answer findAnswer(String peerId) {
        PeerConfirmation peer = peers.get(peerId);
        return peer == null || peer.getAnswer().requestMillis() == 0 ? null : peer.getAnswer();
    }

    private PeerConfirmation getPeer(String peerId) {
        return peers.computeIfAbsent(peerId, _ -> new PeerConfirmation(PeerConfirmationRow.getDefaultInstance()));
    }
}
