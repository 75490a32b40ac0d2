package dev.troth.audit.history;

import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.audit.SpreadsheetCsv;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/** Searches one snapshot of an index, and writes the results as RFC 4180 CSV. A null filter selects everything. */
public final class HistoryQueries implements AutoCloseable {
    private static final String TIME_SUFFIX = "_millis";

    private final Database database;
    private final IndexedLog log;

    /** The conditions of a WHERE clause, and their parameters. */
    private static final class Filter {
        final StringJoiner sql = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
        final List<Object> parameters = new ArrayList<>();

        Filter add(String condition, @Nullable Object parameter) {
            if (parameter != null) {
                sql.add(condition);
                parameters.add(parameter);
            }
            return this;
        }
    }

    public HistoryQueries(Path file) {
        database = new Database(file, /* readOnly= */ true);
        try {
            database.executeScript("BEGIN");
            log = Optional.ofNullable(IndexedLog.read(database, file))
                    .orElseThrow(() -> InputErrors.create(file + " is empty; fill it with `troth history update`"));
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    public IndexedLog getLog() {
        return log;
    }

    public IndexedHeights findHeights(String roundId) {
        return new IndexedHeights(
                log.manifest().getHeight(), listHeights(roundId), listHeights(IndexedHeights.EPOCH_END_KEY));
    }

    private List<Long> listHeights(String key) {
        return database.query(
                "SELECT height FROM block_keys WHERE key = ? ORDER BY height",
                rows -> {
                    List<Long> heights = new ArrayList<>();
                    while (rows.next()) {
                        heights.add(rows.getLong(1));
                    }
                    return heights;
                },
                key);
    }

    /** Writes the rounds whose window overlaps {@code period}, and whose id contains {@code idPart} in either case. */
    public void writeRounds(
            @Nullable Window period, @Nullable RoundStatus status, @Nullable String idPart, Appendable output) {
        // The trigram index serves only LIKE without ESCAPE, in which an underscore is a wildcard.
        Filter filter = selectPeriod(period)
                .add("status = ?", status == null ? null : formatEnum(status))
                .add("number IN (SELECT rowid FROM round_names WHERE round_id LIKE '%' || ? || '%')", idPart)
                .add("instr(lower(round_id), lower(?))", idPart);
        writeRows("""
                SELECT round_id, status, deadline_millis, window_start_millis, window_end_millis, product, target_kw,
                  iif(status = 'ABANDONED', NULL, committed_kw) AS committed_kw, remaining_kw, abort_reason,
                  iif(status = 'ABANDONED', NULL, decided_at_millis) AS decided_at_millis, opened_by, cancelled_by,
                  stand_down_at_millis, ended_by, stand_down_reason
                FROM rounds LEFT JOIN round_operators USING (round_id)""" + filter.sql + " ORDER BY window_start_millis, number", filter.parameters, output);
    }

    /** Writes the organization's own pledges whose window overlaps {@code period}, the refused ones included. */
    public void writePledges(@Nullable Window period, @Nullable String resourceId, Appendable output) {
        Filter filter = selectPeriod(period).add("resource = ?", resourceId);
        writeRows("""
                SELECT pledge_id, round_id, resource, window_start_millis, window_end_millis, kw, price_per_mwh, escrow,
                  pledged_by, pledged_at_millis, status, refusal, disposition,
                  iif(disposition = 'ABANDONED', NULL, committed_kw) AS committed_kw, issued_at_millis,
                  condition_lost_at_millis, response, responded_by, responded_at_millis, response_reason,
                  decline_cause, delivered_kwh, delivery_reported_by
                FROM pledges""" + filter.sql + " ORDER BY window_start_millis, rowid", filter.parameters, output);
    }

    /** Writes each resource's committed, declined and abandoned pledges, with their energy in {@code period} to the Wh. */
    public void writeReport(Window period, @Nullable String resourceId, Appendable output) {
        Filter filter = selectPeriod(period).add("resource = ?", resourceId);
        filter.sql.add("(disposition IN ('COMMITTED', 'ABANDONED') OR response = 'DECLINED')");
        filter.parameters.addAll(0, List.of(period.getEndMillis(), period.getStartMillis()));
        writeRows("""
                SELECT resource, window_start_millis, window_end_millis, round_id, pledge_id, disposition, kw,
                  iif(disposition = 'ABANDONED', NULL, committed_kw) AS committed_kw,
                  iif(disposition = 'ABANDONED', NULL, format('%d.%03d', wh / 1000, wh % 1000)) AS committed_kwh,
                  price_per_mwh, issued_at_millis,
                  condition_lost_at_millis, response, responded_by, responded_at_millis, response_reason,
                  decline_cause, delivered_kwh, delivery_reported_by
                FROM (SELECT *, committed_kw * (min(window_end_millis, ?) - max(window_start_millis, ?)) / 3600 AS wh
                  FROM pledges)""" + filter.sql + " ORDER BY +resource, window_start_millis, pledge_id", filter.parameters, output);
    }

    @Override
    public void close() {
        database.close();
    }

    /** The longest window bounds the range of the index that can overlap {@code period}. */
    private Filter selectPeriod(@Nullable Window period) {
        if (period == null) {
            return new Filter();
        }
        long longestMillis = database.queryLong("SELECT max(window_end_millis - window_start_millis) FROM rounds");
        return new Filter()
                .add("window_start_millis > ?", period.getStartMillis() - longestMillis)
                .add("window_start_millis < ?", period.getEndMillis())
                .add("window_end_millis > ?", period.getStartMillis());
    }

    private void writeRows(String sql, List<Object> parameters, Appendable output) {
        database.query(sql, rows -> writeCsv(rows, output), parameters.toArray());
    }

    /** As in the API's JSON, a column that ends in {@link #TIME_SUFFIX} loses it, and has RFC 3339 times. */
    private static CSVPrinter writeCsv(ResultSet rows, Appendable output) throws SQLException, IOException {
        List<String> labels = new ArrayList<>();
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            labels.add(rows.getMetaData().getColumnLabel(column));
        }
        CSVPrinter csv = CSVFormat.RFC4180.print(output);
        csv.printRecord(labels.stream().map(label -> label.replace(TIME_SUFFIX, "")));
        Object[] cells = new Object[labels.size()];
        while (rows.next()) {
            for (int index = 0; index < cells.length; index++) {
                String label = labels.get(index);
                cells[index] = switch (rows.getObject(index + 1)) {
                    case null -> "";
                    case Number millis when label.endsWith(TIME_SUFFIX) -> Times.formatTime(millis.longValue());
                    case Object value -> value;
                };
            }
            SpreadsheetCsv.printRow(csv, cells);
        }
        return csv;
    }
}
