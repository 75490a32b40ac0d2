package dev.troth.testkit.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** One case of the fault matrix. Its name has the form {@code delay-peers/leader/3/stampede}. */
public record Cell(MachineFault fault, Target target, int groupSize, Phase phase) {
    private static final List<Integer> GROUP_SIZES = List.of(3, 5);

    public enum Target {
        LEADER,
        FOLLOWER,
        /** A follower that serves the organization's streams to its peers. */
        SOURCE
    }

    /** The traffic that is added to the steady load. */
    public enum Phase {
        STEADY,
        /** The fault begins in the last second of a stampede into a round of the faulty organization. */
        STAMPEDE,
        /** The fault begins just before the common deadline of many rounds. */
        ALIGNED
    }

    /** Returns the cells whose name contains a match of {@code pattern}, and refuses a pattern that matches none. */
    public static List<Cell> select(Pattern pattern) {
        List<Cell> cells = new ArrayList<>();
        for (MachineFault fault : MachineFault.listAll()) {
            for (Target target : Target.values()) {
                for (int groupSize : GROUP_SIZES) {
                    for (Phase phase : Phase.values()) {
                        cells.add(new Cell(fault, target, groupSize, phase));
                    }
                }
            }
        }
        cells.removeIf(cell -> !pattern.matcher(cell.toString()).find());
        if (cells.isEmpty()) {
            throw new IllegalArgumentException("the pattern '" + pattern + "' matches no cell. A cell is named"
                    + " FAULT/(leader|follower|source)/(3|5)/(steady|stampede|aligned), and FAULT is one of "
                    + MachineFault.listAll());
        }
        return cells;
    }

    @Override
    public String toString() {
        return fault + "/" + MachineFault.formatName(target) + "/" + groupSize + "/" + MachineFault.formatName(phase);
    }
}
