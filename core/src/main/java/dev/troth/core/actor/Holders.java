package dev.troth.core.actor;

import dev.troth.protocol.Identifiers;
import java.util.List;

/** The lists of round ids that say which rounds have a resource's capacity. */
public final class Holders {
    /** A busy resource backs thousands of rounds. Naming a few keeps messages, rows and search time bounded. */
    public static final int MAX_NAMED_ROUNDS = 4;

    private static final int MAX_FULL_LIST_COUNT = 10_000;

    private Holders() {}

    /**
     * Shortens {@code roundIds} to one id if a block or an outcome already has many lists. Full lists for the largest
     * round could take 320 MB, and a message above 120 MiB would block its stream. Single ids take about 90 MB.
     */
    public static List<String> limitList(List<String> roundIds, int precedingListCount) {
        return precedingListCount < MAX_FULL_LIST_COUNT || roundIds.isEmpty() ? roundIds : roundIds.subList(0, 1);
    }

    public static void requireValid(List<String> roundIds) throws InvalidMessageException {
        if (roundIds.size() > MAX_NAMED_ROUNDS || !roundIds.stream().allMatch(Identifiers::isValidId)) {
            throw new InvalidMessageException("taken_by must hold at most " + MAX_NAMED_ROUNDS + " valid round ids");
        }
    }
}
