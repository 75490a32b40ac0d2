package dev.troth.core.home.day;

import dev.troth.core.closing.ClosingRound;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.Command;
import dev.troth.proto.DayRow;
import dev.troth.proto.EndDaySearch;
import dev.troth.proto.ProposeDay;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A home's work beside the fold, and the models of its last finalized days. No event depends on either. */
public final class DayTasks {
    /** In pledges, of about 100 bytes each. */
    private static final long MAX_RETAINED_SIZE = 500_000;
    /** Building a smaller model takes a few milliseconds. */
    private static final int MIN_RETAINED_SIZE = 2_000;

    private record RetainedModel(Supplier<MarketDay> model, int pledgeCount) {}

    // The keys are round ids.
    private final Map<String, DayTask> tasks = new LinkedHashMap<>();
    private final SequencedMap<String, RetainedModel> models = new LinkedHashMap<>();
    private @Nullable List<DayTask> listedTasks;

    /** Returns the event for a leader's {@code propose_day} or {@code end_day_search}, or null if the command is outdated. */
    public static @Nullable RoundEvent decideCommand(
            ClosingRound round, DayState state, Command command, long nowMillis) {
        var closing = new DayClosing(round, state);
        DayRow row = state.getRow();
        if (command.hasProposeDay()) {
            ProposeDay request = command.getProposeDay();
            return request.getAttempt() == row.getAttempt()
                    ? closing.decideProposal(request.getProposal(), nowMillis)
                    : null;
        }
        EndDaySearch request = command.getEndDaySearch();
        return request.getAttempt() == row.getAttempt() && request.getProposalCount() == row.getProposalCount()
                ? closing.decideSearchEnd(nowMillis)
                : null;
    }

    /** Returns the same list until a task changes. */
    public List<DayTask> listTasks() {
        if (listedTasks == null) {
            listedTasks = List.copyOf(tasks.values());
        }
        return listedTasks;
    }

    /** Call it when the round is loaded. */
    public void restoreRound(ClosingRound round, DayState state) {
        RetainedModel retained = models.get(round.getId());
        if (retained != null) {
            state.setModel(retained.model);
        }
        updateTask(round, state);
    }

    /** Call it after the round has applied {@code event}. */
    public void updateRound(ClosingRound round, DayState state, RoundEvent event) {
        updateTask(round, state);
        int pledgeCount = round.getPledges().size();
        if (event.getDecided().getSummary().getStatus() == RoundStatus.ROUND_STATUS_FINALIZED
                && pledgeCount >= MIN_RETAINED_SIZE) {
            models.put(round.getId(), new RetainedModel(state.getModel(), pledgeCount));
            while (models.values().stream()
                            .mapToLong(RetainedModel::pledgeCount)
                            .sum()
                    > MAX_RETAINED_SIZE) {
                models.pollFirstEntry();
            }
        }
    }

    private void updateTask(ClosingRound round, DayState state) {
        if (state.isClosing()) {
            DayTask task = new DayClosing(round, state).createTask();
            listedTasks = task.equals(tasks.put(round.getId(), task)) ? listedTasks : null;
        } else if (tasks.remove(round.getId()) != null) {
            listedTasks = null;
        }
    }
}
