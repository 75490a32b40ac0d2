package dev.troth.checker;

import static dev.troth.checker.Check.CLOSURES;

import dev.troth.checker.ClosureDecoder.Part;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Outcome;
import dev.troth.proto.OwnerConditionInputs;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundStatus;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the outcomes of version 6 rounds in one block: that a home sends each member exactly its part of each decision,
 * and that a member logs exactly what it received.
 */
final class ClosureChecker {
    /** One owner's part of a decision. {@code entry} lacks the dispositions. */
    private static final class ExpectedEntry {
        final List<Integer> dispositions = new ArrayList<>();
        final ClosureEntry.Builder entry = ClosureEntry.newBuilder();
        boolean hasEffect;
    }

    /** A summary without an entry, which the block at {@code height} delivered and did not apply. */
    record PostponedSummary(Part part, long height, long timeMillis) {
        boolean isAt(MessageLocation location) {
            return part.summary != null
                    && part.summary.peerId().equals(location.getSender())
                    && part.summary.sequence() == location.getSequence();
        }
    }

    /** Includes the 6 s for which a common deadline may be closing. */
    private static final long SUMMARY_DELAY_MILLIS = 7_000;

    private final OrganizationModel organization;
    private final BlockContext block;
    private final Violations violations;

    ClosureChecker(OrganizationModel organization, BlockContext block, Violations violations) {
        this.organization = organization;
        this.block = block;
        this.violations = violations;
    }

    /** Call it after the models have applied {@code events}. */
    void checkMessages(List<Event> events) {
        Map<ClosureDecoder.Key, Part> sentParts = ClosureDecoder.decodeParts(block.listSent());
        Map<ClosureDecoder.Key, Part> receivedParts = ClosureDecoder.decodeParts(block.listReceived());
        Map<String, ClosureEntry.Builder> loggedByRoundId = new HashMap<>();
        for (Event event : events) {
            if (event.getRound().hasDecided()) {
                RoundModel round = organization.homeRounds.get(event.getActorId());
                if (round != null && round.version.includesVersion6()) {
                    checkDecision(round, event.getRound().getDecided(), sentParts);
                }
            } else if (event.hasParticipation()) {
                checkParticipationEvent(event.getActorId(), event.getParticipation(), receivedParts, loggedByRoundId);
            }
        }
        trackPostponed(receivedParts, events);
        sentParts.forEach((key, part) -> {
            RoundModel round = organization.homeRounds.get(Identifiers.join(organization.id, key.roundName()));
            if (part.entry != null || (round != null && round.version.includesVersion6())) {
                reportSent(key, "an entry or a summary without a decision of version 6");
            }
        });
    }

    /** Removes the round's parts from {@code sentParts}. */
    private void checkDecision(RoundModel round, RoundDecided decision, Map<ClosureDecoder.Key, Part> sentParts) {
        Map<String, ExpectedEntry> expectedByOwner = splitDecision(round, decision);
        Outcome.Builder shared = Outcome.newBuilder().setSummary(decision.getSummary());
        Outcome summary = (decision.hasDay() ? shared.setDay(decision.getDay()) : shared).build();
        String roundName = Identifiers.getName(round.id);
        for (String memberId : round.audience) {
            ClosureDecoder.Key key = new ClosureDecoder.Key(memberId, roundName);
            Part part = sentParts.remove(key);
            if (part == null || part.summary == null) {
                if (part != null || !block.retirements.isDisconnected(memberId)) {
                    reportSent(key, "no summary");
                }
            } else if (!part.summary.body().getOutcome().equals(summary)) {
                reportSent(key, "a summary that is not exactly the decision's");
            } else if (part.misplaced != null) {
                reportSent(key, "kind=" + part.misplaced.body().getKindCase() + " out of order");
            } else if (!matchesEntry(part.entry, expectedByOwner.get(memberId))) {
                reportSent(key, part.entry == null ? "no entry" : "an entry that is not its part of the decision");
            }
        }
    }

    private static Map<String, ExpectedEntry> splitDecision(RoundModel round, RoundDecided decision) {
        Map<Integer, DispositionDetail> detailsByNumber = new HashMap<>();
        decision.getDispositions().getDetailsList().forEach(detail -> detailsByNumber.put(detail.getNumber(), detail));
        Map<String, ExpectedEntry> expectedByOwner = new HashMap<>();
        long conditionalKw = 0;
        int count = Math.min(round.pledges.size(), decision.getDispositions().getDispositionsCount());
        for (int index = 0; index < count; index++) {
            HomePledge pledge = round.pledges.get(index);
            Disposition disposition = decision.getDispositions().getDispositions(index);
            DispositionDetail detail = detailsByNumber.get(pledge.number);
            ExpectedEntry expected = expectedByOwner.computeIfAbsent(pledge.organizationId, _ -> new ExpectedEntry());
            expected.dispositions.add(decision.getDispositions().getDispositionsValue(index));
            expected.hasEffect |=
                    disposition == Disposition.DISPOSITION_COMMITTED || disposition == Disposition.DISPOSITION_STANDBY;
            if (detail != null) {
                expected.entry.addDetails(detail);
            }
            if (disposition == Disposition.DISPOSITION_COMMITTED && pledge.conditional && pledge.countedKw > 0) {
                conditionalKw += detail == null || detail.getCommittedKw() == 0 ? pledge.kw : detail.getCommittedKw();
            }
        }
        boolean hasDeferredEffects = detailsByNumber.values().stream().anyMatch(DispositionDetail::getDeferred);
        for (ExpectedEntry expected : expectedByOwner.values()) {
            expected.entry
                    .setConditionalKw(expected.hasEffect ? conditionalKw : 0)
                    .setHasDeferredEffects(hasDeferredEffects);
            if (round.hashes != null) {
                expected.entry.setLogHash(round.hashes.decisionHash);
            }
        }
        for (OwnerConditionInputs inputs : decision.getConditionInputsList()) {
            expectedByOwner
                    .computeIfAbsent(inputs.getOrganizationId(), _ -> new ExpectedEntry())
                    .entry
                    .setConditionInputs(inputs.getInputs());
        }
        return expectedByOwner;
    }

    private static boolean matchesEntry(@Nullable ClosureEntry entry, @Nullable ExpectedEntry expected) {
        if (entry == null || expected == null) {
            return entry == null && expected == null;
        }
        return ClosureDecoder.decodeDispositions(entry.getDispositions()).equals(expected.dispositions)
                && expected.entry
                        .setDispositions(entry.getDispositions())
                        .build()
                        .equals(entry);
    }

    /** The dispositions that an owner logs are compared with the home's log, by {@link AgreementChecker}. */
    private void checkParticipationEvent(
            String roundId,
            ParticipationEvent event,
            Map<ClosureDecoder.Key, Part> receivedParts,
            Map<String, ClosureEntry.Builder> loggedByRoundId) {
        Participation participation = organization.participations.get(roundId);
        if (participation == null || !participation.version.includesVersion6()) {
            return;
        }
        if (event.hasConditionalKwReceived()) {
            loggedByRoundId
                    .computeIfAbsent(roundId, _ -> ClosureEntry.newBuilder())
                    .setConditionalKw(event.getConditionalKwReceived());
        } else if (event.hasConditionInputsReceived()) {
            loggedByRoundId
                    .computeIfAbsent(roundId, _ -> ClosureEntry.newBuilder())
                    .setConditionInputs(event.getConditionInputsReceived());
        } else if (event.hasOutcomeApplied()
                && event.getOutcomeApplied().getStatus() != RoundStatus.ROUND_STATUS_ABANDONED) {
            ClosureEntry logged = loggedByRoundId
                    .getOrDefault(roundId, ClosureEntry.newBuilder())
                    .setHasDeferredEffects(event.getHasDeferredEffects())
                    .setLogHash(event.getLogHash())
                    .build();
            ClosureDecoder.Key key =
                    new ClosureDecoder.Key(Identifiers.getOrganizationId(roundId), Identifiers.getName(roundId));
            Part part = event.getReceivedHeight() == 0
                    ? receivedParts.get(key)
                    : takePostponed(key, event.getReceivedHeight());
            if (part == null || !matchesReceived(part, event, logged)) {
                violations.add(
                        CLOSURES,
                        "block %d of %s applied an outcome of %s that its closure does not have at sequence=%d",
                        block.getHeight(),
                        organization.id,
                        roundId,
                        event.getSequence());
            }
        }
    }

    private @Nullable Part takePostponed(ClosureDecoder.Key key, long receivedHeight) {
        PostponedSummary postponed = organization.postponedSummaries.remove(key);
        return postponed != null && postponed.height() == receivedHeight ? postponed.part() : null;
    }

    /** Keeps the summaries that the block has not applied, and checks that it has applied one if one was due. */
    private void trackPostponed(Map<ClosureDecoder.Key, Part> receivedParts, List<Event> events) {
        SequencedMap<ClosureDecoder.Key, PostponedSummary> postponed = organization.postponedSummaries;
        receivedParts.forEach((key, part) -> {
            if (part.entry == null && part.summary != null && isUndecided(key)) {
                postponed.putIfAbsent(key, new PostponedSummary(part, block.getHeight(), block.getTimeMillis()));
            }
        });
        for (Event event : events) {
            if (event.getOrganization().hasInvalidMessage()) {
                MessageLocation location =
                        event.getOrganization().getInvalidMessage().getLocation();
                postponed.values().removeIf(summary -> summary.isAt(location));
            }
        }
        while (!postponed.isEmpty() && !isUndecided(postponed.firstEntry().getKey())) {
            postponed.pollFirstEntry();
        }
        if (!postponed.isEmpty()
                && postponed.firstEntry().getValue().timeMillis() + SUMMARY_DELAY_MILLIS <= block.getTimeMillis()
                && events.stream()
                        .allMatch(event -> event.getParticipation().getReceivedHeight() == 0
                                && !event.getOrganization().hasInvalidMessage())) {
            violations.add(
                    CLOSURES,
                    "block %d of %s did not apply the summary of %s, which is due",
                    block.getHeight(),
                    organization.id,
                    postponed.pollFirstEntry().getKey());
        }
    }

    private boolean isUndecided(ClosureDecoder.Key key) {
        Participation round = organization.participations.get(Identifiers.join(key.peerId(), key.roundName()));
        return round != null && round.outcome == null;
    }

    private static boolean matchesReceived(Part part, ParticipationEvent applied, ClosureEntry logged) {
        ClosureEntry.Builder received = part.entry == null ? ClosureEntry.newBuilder() : part.entry.toBuilder();
        return part.summary != null
                && part.summary.sequence() == applied.getSequence()
                && part.summary.body().getOutcome().getSummary().equals(applied.getOutcomeApplied())
                && received.clearDispositions().clearDetails().build().equals(logged);
    }

    private void reportSent(ClosureDecoder.Key key, String defect) {
        violations.add(
                CLOSURES,
                "block %d of %s sent %s %s for round_name=%s",
                block.getHeight(),
                organization.id,
                key.peerId(),
                defect,
                key.roundName());
    }
}
