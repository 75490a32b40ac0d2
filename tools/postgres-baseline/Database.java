import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** A connection to one organization's primary. Not thread-safe. */
final class Database {
    private static final int SERVERS_PER_ORGANIZATION = 3;

    private final Connection connection;

    Database(int organizationId) throws SQLException {
        int port = Integer.getInteger("basePort") + SERVERS_PER_ORGANIZATION * organizationId;
        connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port
                + "/postgres?user=postgres&sslmode=disable&prepareThreshold=1&socketTimeout=60");
    }

    /** Runs one autocommit statement in one round trip, and returns its rows after the commit is replicated. */
    List<Object[]> executeSql(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            List<Object[]> rows = new ArrayList<>();
            if (statement.execute()) {
                for (ResultSet result = statement.getResultSet(); result.next(); ) {
                    rows.add(readRow(result));
                }
            }
            return rows;
        }
    }

    /** Returns the ids of the pledges that lack capacity. */
    long[] reservePledges(List<Pledge> pledges) throws SQLException {
        return unboxIds(executeSql(
                        "SELECT reserve_pledges(?, ?, ?, ?, ?)",
                        mapLongs(pledges, pledge -> pledge.id),
                        mapInts(pledges, pledge -> pledge.round.id),
                        mapInts(pledges, pledge -> pledge.kw),
                        mapInts(pledges, pledge -> pledge.resourceId),
                        mapInts(pledges, pledge -> pledge.round.windowId))
                .getFirst()[0]);
    }

    /** Returns the ids of the late pledges. */
    long[] recordPledges(List<Pledge> pledges) throws SQLException {
        return unboxIds(executeSql(
                        "SELECT record_pledges(?, ?, ?, ?)",
                        mapLongs(pledges, pledge -> pledge.id),
                        mapInts(pledges, pledge -> pledge.round.id),
                        mapInts(pledges, pledge -> pledge.kw),
                        mapInts(pledges, pledge -> pledge.organizationId))
                .getFirst()[0]);
    }

    static <T> int[] mapInts(List<T> items, ToIntFunction<T> getField) {
        return items.stream().mapToInt(getField).toArray();
    }

    static <T> long[] mapLongs(List<T> items, ToLongFunction<T> getField) {
        return items.stream().mapToLong(getField).toArray();
    }

    static long[] unboxIds(Object array) {
        return mapLongs(Arrays.asList((Long[]) array), id -> id);
    }

    private static Object[] readRow(ResultSet result) throws SQLException {
        Object[] row = new Object[result.getMetaData().getColumnCount()];
        for (int index = 0; index < row.length; index++) {
            Object value = result.getObject(index + 1);
            row[index] = value instanceof Array array ? array.getArray() : value;
        }
        return row;
    }
}
