package dev.troth.testkit.matrix;

import io.vertx.core.json.JsonObject;

/**
 * One line of an injector's log: a replica's state just before a cell, and what the injector then did to it.
 *
 * @param term 0 if the replica gave no status
 * @param memoryMib resident memory without mapped files, or 0 if there was no process
 * @param servedStream whether the target of a fault was the source of a stream
 */
public record InjectorEntry(
        int cellIndex,
        String organizationId,
        String replicaId,
        long term,
        long memoryMib,
        Action action,
        String detail,
        boolean servedStream) {
    public enum Action {
        NONE,
        INJECTED,
        SKIPPED,
        /** The fault could not be applied or undone. */
        FAILED,
        RESTARTED
    }

    public static InjectorEntry fromJson(JsonObject json) {
        return new InjectorEntry(
                json.getInteger("cell_index"),
                json.getString("organization"),
                json.getString("replica"),
                json.getLong("term"),
                json.getLong("memory_mib"),
                Action.valueOf(json.getString("action")),
                json.getString("detail"),
                json.getBoolean("served_stream"));
    }

    public JsonObject toJson() {
        return new JsonObject()
                .put("cell_index", cellIndex)
                .put("organization", organizationId)
                .put("replica", replicaId)
                .put("term", term)
                .put("memory_mib", memoryMib)
                .put("action", action.name())
                .put("detail", detail)
                .put("served_stream", servedStream);
    }

    public InjectorEntry withAction(Action newAction, String newDetail) {
        return new InjectorEntry(
                cellIndex, organizationId, replicaId, term, memoryMib, newAction, newDetail, servedStream);
    }

    public InjectorEntry withInjection(boolean targetServedStream) {
        return new InjectorEntry(
                cellIndex, organizationId, replicaId, term, memoryMib, Action.INJECTED, detail, targetServedStream);
    }
}
