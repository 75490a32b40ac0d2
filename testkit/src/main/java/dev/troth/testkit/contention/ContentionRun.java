package dev.troth.testkit.contention;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Command;
import dev.troth.proto.Disposition;
import dev.troth.proto.Escrow;
import dev.troth.proto.Event;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Closes a market through a {@link FoldFederation}, and compares the outcomes with those of {@link SequentialOracle}. */
public final class ContentionRun {
    /**
     * How a market closes.
     *
     * @param priorityWaitMillis 0 for the default
     * @param pausedIndex the organization that pauses for 12 s, or -1
     * @param pauseOffsetMillis when, relative to the first deadline
     * @param countsCpuTime see {@link FoldFederation#countCpuTime}
     */
    public record Settings(
            Rules rules,
            long seed,
            long priorityWaitMillis,
            int pausedIndex,
            long pauseOffsetMillis,
            boolean countsCpuTime) {}

    /**
     * One round's decision.
     *
     * @param delayMillis from the round's deadline until its decision is certified
     * @param resourceIndexes what it has committed
     */
    public record Outcome(Market.Round round, long delayMillis, boolean isExpired, Set<Integer> resourceIndexes) {}

    /**
     * The decisions and their cost.
     *
     * @param messageCount the most that one organization sent to another from 1 s before the deadline to the last decision
     * @param leadCpuMillis the fold time of the busiest organization in the second before the deadline
     * @param closingCpuMillis the same from the deadline to the last decision
     */
    public record Result(
            Market market, List<Outcome> outcomes, long messageCount, long leadCpuMillis, long closingCpuMillis) {
        /** Returns the commitments that exceed a capacity or a budget. */
        public long countExcessUnits() {
            return applyOutcomes(new SequentialOracle(market));
        }

        /** Returns the rounds that did not finalize, although they fit beside all that the others have committed. */
        public List<Outcome> listAvoidableAborts() {
            var remainder = new SequentialOracle(market);
            applyOutcomes(remainder);
            return outcomes.stream()
                    .filter(outcome -> outcome.resourceIndexes().isEmpty()
                            && !remainder.selectResources(outcome.round()).isEmpty())
                    .toList();
        }

        public long countFinalized() {
            return outcomes.stream()
                    .filter(outcome -> !outcome.resourceIndexes().isEmpty())
                    .count();
        }

        /** Returns the rounds whose status, or with {@code comparesSelections} whose selection, differs from the oracle's. */
        public long countDifferences(boolean comparesSelections) {
            Map<String, List<Integer>> expected = SequentialOracle.clearRounds(market);
            return outcomes.stream()
                    .filter(outcome -> {
                        Set<Integer> selected =
                                Set.copyOf(expected.getOrDefault(outcome.round().getId(), List.of()));
                        return comparesSelections
                                ? !selected.equals(outcome.resourceIndexes())
                                : selected.isEmpty()
                                        != outcome.resourceIndexes().isEmpty();
                    })
                    .count();
        }

        public long getDelayMillis(double quantile) {
            long[] delays =
                    outcomes.stream().mapToLong(Outcome::delayMillis).sorted().toArray();
            return delays[(int) Math.ceil(quantile * delays.length) - 1];
        }

        private long applyOutcomes(SequentialOracle oracle) {
            long excessCount = 0;
            for (Outcome outcome : outcomes) {
                for (int index : outcome.resourceIndexes()) {
                    excessCount += oracle.commitUnit(outcome.round(), index) ? 0 : 1;
                }
            }
            return excessCount;
        }
    }

    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long DEADLINE_MILLIS = START_MILLIS + 20_000;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long PAUSE_MILLIS = 12_000;

    /** With a pause, the other homes' rounds expire this long after their deadline. */
    private static final long DECISION_MILLIS = 10_000;

    private static final long MAX_CLOSING_MILLIS = 120_000;

    /** Stays within the flow-control windows. */
    private static final int COMMANDS_PER_STEP = 2_000;

    private final Market market;
    private final Settings settings;
    private final FoldFederation federation;
    private final Map<String, Market.Round> roundsById = new HashMap<>();

    /** By round id: the resource of each accepted pledge, in the order of their numbers. */
    private final Map<String, List<Integer>> acceptedResources = new HashMap<>();

    private final List<Outcome> outcomes = new ArrayList<>();
    private final Map<String, Long> messageCountsByLink = new HashMap<>();

    private ContentionRun(Market market, Settings settings) {
        this.market = market;
        this.settings = settings;
        federation = new FoldFederation(
                market.organizationCount(), settings.rules(), START_MILLIS, settings.seed(), this::observeBlock);
        market.rounds().forEach(round -> roundsById.put(round.getId(), round));
    }

    /** Throws {@link IllegalStateException} if a command is refused, a message is invalid, or a round stays undecided. */
    public static Result closeMarket(Market market, Settings settings) {
        return new ContentionRun(market, settings).run();
    }

    private Result run() {
        provision();
        federation.runUntil(DEADLINE_MILLIS - 1_000);
        messageCountsByLink.clear();
        federation.takeMaxCpuMillis();
        if (settings.countsCpuTime()) {
            federation.countCpuTime();
        }
        long leadCpuMillis = 0;
        while (outcomes.size() < market.rounds().size()) {
            long offsetMillis = federation.getTimeMillis() - DEADLINE_MILLIS;
            if (offsetMillis > MAX_CLOSING_MILLIS) {
                throw new IllegalStateException((market.rounds().size() - outcomes.size())
                        + " rounds are undecided after " + MAX_CLOSING_MILLIS + " ms");
            }
            if (settings.pausedIndex() >= 0 && offsetMillis == settings.pauseOffsetMillis()) {
                federation.pause(settings.pausedIndex(), federation.getTimeMillis() + PAUSE_MILLIS);
            }
            leadCpuMillis = offsetMillis == 0 ? federation.takeMaxCpuMillis() : leadCpuMillis;
            federation.runUntil(federation.getTimeMillis() + 1);
        }
        long messageCount = messageCountsByLink.values().stream().reduce(0L, Math::max);
        long closingCpuMillis = federation.takeMaxCpuMillis();
        // An owner may still reject an outcome.
        federation.runUntil(federation.getTimeMillis() + 100);
        return new Result(market, outcomes, messageCount, leadCpuMillis, closingCpuMillis);
    }

    private void provision() {
        for (int index = 0; index < market.resources().size(); index++) {
            Market.Resource resource = market.resources().get(index);
            var terms = ResourceTerms.newBuilder().setCapacityKw(resource.capacityUnits() * Market.UNIT_KW);
            if (resource.energyUnits() > 0) {
                terms.addEnergyBudgetsBuilder()
                        .setPeriod(createWindow(0, Market.SLOT_COUNT))
                        .setEnergyKwh(resource.energyUnits() * Market.UNIT_KW);
            }
            federation.addCommand(
                    resource.ownerIndex(),
                    Command.newBuilder()
                            .setPutResource(PutResourceRequest.newBuilder()
                                    .setName("s" + index)
                                    .setTerms(terms)));
        }
        market.rounds().forEach(round -> openRound(round.homeIndex(), round.name(), createTerms(round)));
        federation.runUntil(START_MILLIS + 3_000);
        int commandCount = 0;
        for (Market.Round round : market.rounds()) {
            for (int rank = 0; rank < round.resourceIndexes().size(); rank++) {
                submitPledge(round, rank);
                if (++commandCount % COMMANDS_PER_STEP == 0) {
                    federation.runUntil(federation.getTimeMillis() + 30);
                }
            }
        }
    }

    private void openRound(int homeIndex, String name, RoundTerms.Builder terms) {
        federation.addCommand(
                homeIndex,
                Command.newBuilder()
                        .setOpenRound(
                                OpenRoundRequest.newBuilder().setName(name).setTerms(terms)));
    }

    private RoundTerms.Builder createTerms(Market.Round round) {
        long deadlineMillis = DEADLINE_MILLIS + round.deadlineOffsetMillis();
        boolean expires = settings.pausedIndex() >= 0 && round.homeIndex() != settings.pausedIndex();
        return RoundTerms.newBuilder()
                .setTargetKw(round.targetUnits() * Market.UNIT_KW)
                .setCapKw(round.isCapped() ? round.targetUnits() * Market.UNIT_KW : 0)
                .setDeadlineMillis(deadlineMillis)
                .setDecideByMillis(expires ? deadlineMillis + DECISION_MILLIS : 0)
                .setPriorityWaitMillis(settings.priorityWaitMillis())
                .setWindow(createWindow(round.firstSlot(), round.endSlot()));
    }

    private void submitPledge(Market.Round round, int rank) {
        int resourceIndex = round.resourceIndexes().get(rank);
        int ownerIndex = market.resources().get(resourceIndex).ownerIndex();
        federation.addCommand(
                ownerIndex,
                Command.newBuilder()
                        .setSubmitPledge(SubmitPledgeRequest.newBuilder()
                                .setRoundId(round.getId())
                                .setName(round.name() + "-" + rank)
                                .setTerms(PledgeTerms.newBuilder()
                                        .setResource(Market.getOrganizationId(ownerIndex) + ":s" + resourceIndex)
                                        .setKw(Market.UNIT_KW)
                                        .setEscrow(Escrow.ESCROW_SHARED)
                                        .setPricePerMwh(20 + rank))));
    }

    private void observeBlock(int organizationIndex, BlockOutput output, long certifiedMillis) {
        output.results().stream().flatMap(List::stream).forEach(result -> {
            if (result instanceof CommandResult.Refused refused) {
                throw new IllegalStateException(refused.error().getMessage());
            }
        });
        for (Event event : output.events().list(Event.KindCase.ORGANIZATION)) {
            if (event.getOrganization().hasInvalidMessage()) {
                throw new IllegalStateException(
                        event.getOrganization().getInvalidMessage().getReason());
            }
        }
        output.outgoing().stream()
                .filter(batch -> !batch.receiver().equals(Market.getOrganizationId(organizationIndex)))
                .forEach(batch -> messageCountsByLink.merge(
                        organizationIndex + batch.receiver(),
                        (long) batch.messages().size(),
                        Long::sum));
        for (Event event : output.events().list(Event.KindCase.ROUND)) {
            Market.Round round = roundsById.get(event.getActorId());
            if (round != null && event.getRound().getOfferAnswered().hasNumber()) {
                String resourceId = event.getRound()
                        .getOfferAnswered()
                        .getOffer()
                        .getTerms()
                        .getResource();
                acceptedResources
                        .computeIfAbsent(round.getId(), _ -> new ArrayList<>())
                        .add(Integer.parseInt(Identifiers.getName(resourceId).substring(1)));
            } else if (round != null && event.getRound().hasDecided()) {
                addOutcome(round, event.getRound().getDecided(), certifiedMillis);
            }
        }
    }

    private void addOutcome(Market.Round round, RoundDecided decision, long certifiedMillis) {
        List<Integer> accepted = acceptedResources.getOrDefault(round.getId(), List.of());
        if (accepted.size() != round.resourceIndexes().size()) {
            throw new IllegalStateException("round " + round.getId() + " has accepted " + accepted.size() + " of "
                    + round.resourceIndexes().size() + " pledges");
        }
        List<Integer> committed = new ArrayList<>();
        for (int index = 0; index < accepted.size(); index++) {
            if (decision.getDispositions().getDispositions(index) == Disposition.DISPOSITION_COMMITTED) {
                committed.add(accepted.get(index));
            }
        }
        outcomes.add(new Outcome(
                round,
                certifiedMillis - DEADLINE_MILLIS - round.deadlineOffsetMillis(),
                decision.getSummary().getAbortReason() == AbortReason.ABORT_REASON_EXPIRED,
                Set.copyOf(committed)));
    }

    private static Window createWindow(int firstSlot, int endSlot) {
        return Window.newBuilder()
                .setStartMillis(START_MILLIS + (1 + firstSlot) * HOUR_MILLIS)
                .setEndMillis(START_MILLIS + (1 + endSlot) * HOUR_MILLIS)
                .build();
    }
}
