package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.StoredBytes;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large rows of retired rounds that commands name between two checkpoints. A command of 100 bytes can make the
 * fold read megabytes, which the checkpoint then hashes and writes. A row is charged whether or not it is in memory, and
 * each checkpoint starts a new budget, so replicas agree whenever they restarted.
 */
final class RetiredRowBudget {
    /** The {@code pageIndex} of the round's own row. */
    private static final int ROUND_ROW = -1;

    private record Row(String roundId, int pageIndex) {}

    private final ActorTable<Participation> rounds;
    private final PledgeIndexes indexes;
    private final DeclineTimers timers;
    private final ValidityTimers validityTimers;
    private final long maxBytes;
    private final Set<Row> chargedRows = new HashSet<>();
    private final Map<String, Long> usedBytesByToken = new HashMap<>();
    private final Set<String> refusedTokenNames = new HashSet<>();
    private long usedBytes;

    RetiredRowBudget(
            ActorTable<Participation> rounds,
            PledgeIndexes indexes,
            DeclineTimers timers,
            ValidityTimers validityTimers,
            long maxBytes) {
        this.maxBytes = maxBytes;
        this.timers = timers;
        this.validityTimers = validityTimers;
        this.rounds = rounds;
        this.indexes = indexes;
    }

    /**
     * Charges a command, or returns why it has to wait. A token may use as much as is still free. Only its first
     * refusal between two checkpoints reads a row.
     *
     * @param roundId the round that the command reads apart from those of its pledges, or empty
     */
    @Nullable
    ApiError chargeCommand(
            Caller caller, Command command, String roundId, Map<String, PledgeNameRow> storedNames, Rules rules) {
        if (getTargetName(command).isEmpty() && rounds.isLive(roundId)) {
            return null;
        }
        List<Row> rows = listRows(command, roundId, storedNames);
        if (!chargedRows.containsAll(rows)
                && usedBytesByToken.getOrDefault(caller.getTokenName(), 0L) >= maxBytes - usedBytes) {
            boolean isExempt = isUrgent(command, storedNames, rules)
                    || (rules.has(Feature.UNTHROTTLED_ACKNOWLEDGEMENTS) && admitSmallRows(caller, rows));
            if (!isExempt) {
                return ApiErrors.create(
                        ERROR_CODE_OVERLOADED,
                        "commands on decided rounds with large conditions have used the caller's share of " + maxBytes
                                + " bytes until the next checkpoint; retry after a backoff");
            }
            // A charge beyond the token's share would take the share of every other token.
            if (rules.has(Feature.UNTHROTTLED_ACKNOWLEDGEMENTS)) {
                return null;
            }
        }
        for (Row row : rows) {
            chargeRow(caller, row);
        }

        return null;
    }

    /** Call it at each checkpoint. */
    void clearCharges() {
        chargedRows.clear();
        usedBytesByToken.clear();
        refusedTokenNames.clear();
        usedBytes = 0;
    }

    /**
     * A decline reports that a plant has tripped. An acknowledgement that waited could miss {@code acknowledge_within}
     * or the previous one's {@code valid_for}, whose timer would then read and write the same rows.
     */
    private boolean isUrgent(Command command, Map<String, PledgeNameRow> storedNames, Rules rules) {
        if (command.getRespondToEffect().getResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED) {
            return true;
        }
        NameBinding binding = command.hasRespondToEffect() && rules.has(Feature.UNTHROTTLED_ACKNOWLEDGEMENTS)
                ? indexes.getNames().find(getTargetName(command), storedNames)
                : null;
        return binding != null
                && (timers.hasAcknowledgementTimer(binding.roundId(), binding.index())
                        || validityTimers.hasTimer(binding.roundId(), binding.index()));
    }

    /**
     * Returns whether {@code rows} cost nothing. Their lengths are in the round's row, which may be large itself, so a token
     * that has named a large row gets no further lookup until the next checkpoint.
     */
    private boolean admitSmallRows(Caller caller, List<Row> rows) {
        if (refusedTokenNames.contains(caller.getTokenName())) {
            return false;
        }
        for (Row row : rows) {
            if (!chargedRows.contains(row) && computeCost(rounds.peek(row.roundId()), row) > 0) {
                refusedTokenNames.add(caller.getTokenName());
                return false;
            }
        }
        return true;
    }

    private List<Row> listRows(Command command, String roundId, Map<String, PledgeNameRow> storedNames) {
        List<Row> rows = new ArrayList<>();
        String name = getTargetName(command);
        if (!name.isEmpty()) {
            rows.addAll(listPledgeRows(name, storedNames));
        }
        if (roundId.isEmpty() || rounds.isLive(roundId)) {
            return rows;
        }
        rows.add(new Row(roundId, ROUND_ROW));
        if (command.hasSubmitPledge()) {
            // A repeat reads the original, and a condition the pledges that it requires, but only in the same round.
            SubmitPledgeRequest request = command.getSubmitPledge();
            Stream.concat(
                            Stream.of(request.getName()),
                            ConditionReferences.listOwnPledgeNames(request.getTerms()).stream())
                    .flatMap(required -> listPledgeRows(required, storedNames).stream())
                    .filter(row -> row.roundId().equals(roundId))
                    .forEach(rows::add);
        }
        return rows;
    }

    private List<Row> listPledgeRows(String name, Map<String, PledgeNameRow> storedNames) {
        NameBinding binding = indexes.getNames().find(name, storedNames);
        return binding == null || binding.refused() != null || rounds.isLive(binding.roundId())
                ? List.of()
                : List.of(
                        new Row(binding.roundId(), ROUND_ROW),
                        new Row(binding.roundId(), binding.index() / PledgePage.CAPACITY));
    }

    /** Returns the name of the pledge that {@code command} withdraws, replaces or responds to, or an empty string. */
    private static String getTargetName(Command command) {
        if (command.hasWithdrawPledge()) {
            return command.getWithdrawPledge().getName();
        }
        if (command.hasReportDelivery()) {
            return Identifiers.getName(command.getReportDelivery().getEffectId());
        }
        String pledgeId = command.hasRespondToEffect()
                ? command.getRespondToEffect().getEffectId()
                : command.getSubmitPledge().getTerms().getReplaces();
        return pledgeId.isEmpty() ? "" : Identifiers.getName(pledgeId);
    }

    private void chargeRow(Caller caller, Row row) {
        long cost = chargedRows.add(row) ? computeCost(rounds.find(row.roundId()), row) : 0;
        if (cost > 0) {
            usedBytes += cost;
            usedBytesByToken.merge(caller.getTokenName(), cost, Long::sum);
        }
    }

    private static long computeCost(@Nullable Participation round, Row row) {
        if (round == null) {
            return 0;
        }
        long length = row.pageIndex() == ROUND_ROW
                ? round.getPledges().getLastPageLength()
                : round.getPledges().getFullPageLength(row.pageIndex());
        return length >= StoredBytes.MIN_LENGTH ? length : 0;
    }
}
