package dev.troth.audit.history;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the table {@code pledges}. It buffers new rows, so that most pledges cost one statement instead of five. */
final class PledgeRows {
    /** The columns that events set. */
    enum Column {
        ROUND_ID,
        PLEDGE_ID,
        RESOURCE,
        KW,
        PRICE_PER_MWH,
        ESCROW,
        PLEDGED_BY,
        PLEDGED_AT_MILLIS,
        REPLACES,
        STATUS,
        REFUSAL,
        DISPOSITION,
        COMMITTED_KW,
        ISSUED_AT_MILLIS,
        CONDITION_LOST_AT_MILLIS,
        RESPONSE,
        RESPONDED_BY,
        RESPONDED_AT_MILLIS,
        RESPONSE_REASON,
        DECLINE_CAUSE,
        DELIVERED_KWH,
        DELIVERY_REPORTED_BY,
        WINDOW_START_MILLIS,
        WINDOW_END_MILLIS;

        String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final String INSERT = "INSERT INTO pledges (%s) VALUES (%s)"
            .formatted(
                    Arrays.stream(Column.values()).map(Column::getName).collect(joining(", ")),
                    Arrays.stream(Column.values()).map(PledgeRows::formatValue).collect(joining(", ")));

    private final Database database;

    /** In the order of insertion, which queries sort by. */
    private final Map<String, @Nullable Object[]> bufferedRowsById = new LinkedHashMap<>();

    private final Map<List<Column>, String> updatesByColumns = new LinkedHashMap<>();

    PledgeRows(Database database) {
        this.database = database;
    }

    void insert(String id, Map<Column, Object> values) {
        if (bufferedRowsById.containsKey(id)) {
            flush(); // The unique index refuses the second row.
        }
        @Nullable Object[] row = new Object[Column.values().length];
        row[indexOf(Column.PLEDGE_ID)] = id;
        bufferedRowsById.put(id, row);
        update(id, values);
    }

    void update(String id, Map<Column, Object> values) {
        @Nullable Object[] row = bufferedRowsById.get(id);
        if (row != null) {
            values.forEach((column, value) -> row[indexOf(column)] = value);
            return;
        }
        Map<Column, Object> ordered = new EnumMap<>(values);
        List<Object> parameters = new ArrayList<>(ordered.values());
        parameters.add(id);
        database.execute(
                updatesByColumns.computeIfAbsent(List.copyOf(ordered.keySet()), PledgeRows::formatUpdate),
                parameters.toArray());
    }

    /** Returns the value of a text column, which is empty if it is null or there is no such pledge. */
    String readText(String id, Column column) {
        @Nullable Object[] row = bufferedRowsById.get(id);
        if (row != null) {
            return row[indexOf(column)] instanceof String text ? text : "";
        }
        return database.query(
                "SELECT coalesce(" + column.getName() + ", '') FROM pledges WHERE pledge_id = ?",
                rows -> rows.next() ? rows.getString(1) : "",
                id);
    }

    /** Call it before the transaction commits. */
    void flush() {
        bufferedRowsById.values().forEach(row -> database.execute(INSERT, row));
        bufferedRowsById.clear();
    }

    /** A pledge without a window of its own has its round's. */
    private static String formatValue(Column column) {
        String parameter = "?" + (indexOf(column) + 1);
        return column == Column.WINDOW_START_MILLIS || column == Column.WINDOW_END_MILLIS
                ? "coalesce(%s, (SELECT %s FROM rounds WHERE round_id = ?1))".formatted(parameter, column.getName())
                : parameter;
    }

    private static String formatUpdate(List<Column> columns) {
        return columns.stream()
                .map(column -> column.getName() + " = ?")
                .collect(joining(", ", "UPDATE pledges SET ", " WHERE pledge_id = ?"));
    }

    @SuppressWarnings("EnumOrdinal") // The index is never stored.
    private static int indexOf(Column column) {
        return column.ordinal();
    }
}
