package dev.troth.testkit.simulation;

/** Unwinds the task of a process that has died in the middle of that task. */
final class ProcessKilled extends Error {
    private static final long serialVersionUID = 1L;

    ProcessKilled() {
        super("the simulated process is dead", null, false, false);
    }
}
