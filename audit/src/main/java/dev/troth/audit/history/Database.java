package dev.troth.audit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** One SQLite connection. A failure throws {@link UncheckedIOException} with the file's path. Not thread-safe. */
final class Database implements AutoCloseable {
    private static final int CACHE_KIB = 256 << 10;
    /** An update waits for the running queries, and one over years of history takes minutes. */
    private static final int LOCK_TIMEOUT_MILLIS = 1_800_000;

    interface Reader<T> {
        T read(ResultSet rows) throws SQLException, IOException;
    }

    private interface Operation<T> {
        T run() throws SQLException, IOException;
    }

    private final Path file;
    private final Connection connection;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    Database(Path file, boolean readOnly) {
        this.file = file;
        var config = new SQLiteConfig();
        // A read-only connection cannot roll back the journal of a killed update. SQLite opens a protected file
        // read-only.
        config.resetOpenMode(SQLiteOpenMode.CREATE);
        config.setCacheSize(-CACHE_KIB);
        config.setBusyTimeout(LOCK_TIMEOUT_MILLIS);
        config.setGetGeneratedKeys(false);
        connection = run(() -> config.createConnection("jdbc:sqlite:" + file.toUri()));
        executeScript("PRAGMA query_only = " + readOnly);
    }

    void executeScript(String sql) {
        run(() -> {
            try (Statement statement = connection.createStatement()) {
                return statement.executeUpdate(sql);
            }
        });
    }

    void execute(String sql, @Nullable Object... parameters) {
        run(() -> bind(sql, parameters).executeUpdate());
    }

    <T> T query(String sql, Reader<T> reader, Object... parameters) {
        return run(() -> {
            try (ResultSet rows = bind(sql, parameters).executeQuery()) {
                return reader.read(rows);
            }
        });
    }

    long queryLong(String sql) {
        return query(sql, rows -> rows.next() ? rows.getLong(1) : 0);
    }

    /** Rolls an open transaction back. */
    @Override
    public void close() {
        run(() -> {
            connection.close();
            return true;
        });
    }

    private PreparedStatement bind(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = statements.computeIfAbsent(sql, _ -> run(() -> connection.prepareStatement(sql)));
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    private <T> T run(Operation<T> operation) {
        try {
            return operation.run();
        } catch (SQLException | IOException e) {
            throw new UncheckedIOException(file + ": " + e.getMessage(), new IOException(e));
        }
    }
}
