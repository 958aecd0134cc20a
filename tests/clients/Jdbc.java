import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** JDBC: batches, generated keys, savepoints, fetch sizes, metadata and leases. Takes a URL, user and password. */
public class Jdbc {
    public static void main(String[] args) throws SQLException {
        // The driver makes this the session's zone.
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Kolkata"));
        try (Connection db = DriverManager.getConnection(args[0], args[1], args[2])) {
            db.createStatement().execute(
                "CREATE TABLE jdbc_rows (id bigserial PRIMARY KEY, code char(4) NOT NULL, price numeric(8,2),"
                    + " at timestamptz, day date); CREATE INDEX jdbc_by_code ON jdbc_rows (code, day)");
            statements(db);
            metadata(db.getMetaData());
            routines(db);
            leases(db);
        }
        System.out.println("ok");
    }

    static void statements(Connection db) throws SQLException {
        db.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        expect(Connection.TRANSACTION_REPEATABLE_READ, db.getTransactionIsolation());
        db.setAutoCommit(false);
        Timestamp at = Timestamp.from(Instant.parse("2027-01-05T20:00:00.5Z"));
        PreparedStatement insert = db.prepareStatement(
            "INSERT INTO jdbc_rows (code, price, at, day) VALUES (?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
        for (int n = 1; n <= 20; n++) {
            insert.setString(1, "c" + n);
            insert.setBigDecimal(2, BigDecimal.valueOf(n * 25, 2));
            insert.setTimestamp(3, at);
            insert.setDate(4, java.sql.Date.valueOf("2027-01-05"));
            insert.addBatch();
        }
        insert.executeBatch();
        expect("20", column(insert.getGeneratedKeys(), "id").get(19));
        Savepoint savepoint = db.setSavepoint();
        expect(20, db.createStatement().executeUpdate("DELETE FROM jdbc_rows"));
        db.rollback(savepoint);
        db.commit();

        // From its fifth run, a statement is prepared on the server and its results are binary.
        PreparedStatement find = db.prepareStatement("SELECT code, price, at, at::date FROM jdbc_rows WHERE code = ?");
        for (int n = 1; n <= 9; n++) {
            find.setString(1, "c" + n + " ");
            ResultSet row = find.executeQuery();
            expect(true, row.next());
            expect(List.of("c" + n + "  ", BigDecimal.valueOf(n * 25, 2), at, LocalDate.of(2027, 1, 6)),
                List.of(row.getString(1), row.getBigDecimal(2), row.getTimestamp(3), row.getObject(4, LocalDate.class)));
        }
        PreparedStatement scan = db.prepareStatement("SELECT id FROM jdbc_rows WHERE id <> ALL (?) ORDER BY id");
        scan.setArray(1, db.createArrayOf("bigint", new Long[] {1L, 2L}));
        scan.setFetchSize(4);
        expect(18, column(scan.executeQuery(), "id").size());
        db.commit();
        db.setAutoCommit(true);
        ResultSet json = db.createStatement().executeQuery("SELECT '{}'::jsonb");
        expect("jsonb", json.getMetaData().getColumnTypeName(1));
        expect(Types.OTHER, json.getMetaData().getColumnType(1));
    }

    static void metadata(DatabaseMetaData meta) throws SQLException {
        String table = "jdbc_rows";
        expect(List.of(table), column(meta.getTables(null, "public", "jdbc%", new String[] {"TABLE"}), "TABLE_NAME"));
        expect(List.of("bigserial", "bpchar", "numeric", "timestamptz", "date"),
            column(meta.getColumns(null, null, table, null), "TYPE_NAME"));
        expect(List.of("id"), column(meta.getPrimaryKeys(null, null, table), "COLUMN_NAME"));
        expect(List.of("id", "code", "day"), column(meta.getIndexInfo(null, null, table, false, false), "COLUMN_NAME"));
        expect(List.of(), column(meta.getImportedKeys(null, null, table), "FK_NAME"));
        expect(true, column(meta.getSchemas(), "TABLE_SCHEM").contains("public"));
    }

    static void routines(Connection db) throws SQLException {
        db.createStatement().execute(
            "CREATE PROCEDURE jdbc_next(x int, OUT total int) LANGUAGE plpgsql AS 'BEGIN total := x + 1; END'");
        CallableStatement call = db.prepareCall("call jdbc_next(?, ?)");
        call.registerOutParameter(2, Types.INTEGER);
        for (int n = 1; n <= 9; n++) {
            call.setInt(1, n);
            call.execute();
            expect(n + 1, call.getInt(2));
        }
        expect(List.of("x", "total"),
            column(db.getMetaData().getProcedureColumns(null, "public", "jdbc_next", null), "COLUMN_NAME"));
    }

    static void leases(Connection db) throws SQLException {
        // The driver sends a call's result as one more argument.
        CallableStatement lock = db.prepareCall("{? = call pg_try_advisory_xact_lock(?)}");
        lock.registerOutParameter(1, Types.BOOLEAN);
        lock.setLong(2, 77);
        lock.execute();
        expect(true, lock.getBoolean(1));
        CallableStatement call = db.prepareCall("{? = call lease_acquire(?, ?)}");
        call.registerOutParameter(1, Types.BIGINT);
        call.setString(2, "jdbc_rows");
        call.setInt(3, 4);
        call.execute();
        expect(true, call.getLong(1) > 0);
        db.createStatement().execute("SELECT lease_release()");

        PreparedStatement acquire = db.prepareStatement("SELECT lease_acquire(?, ?, ttl => ?) AS token");
        acquire.setString(1, "jdbc_rows");
        acquire.setInt(2, 3);
        acquire.setString(3, "60s");
        long token = Long.parseLong(column(acquire.executeQuery(), "token").get(0));
        String update = "UPDATE jdbc_rows SET price = 0 WHERE id = 3";
        expect(1, db.createStatement().executeUpdate(update));
        db.createStatement().execute("SELECT lease_revoke('jdbc_rows', 3)");
        try {
            db.createStatement().executeUpdate(update);
            throw new AssertionError("wrote under the revoked lease " + token);
        } catch (SQLException refused) {
            expect("55L01", refused.getSQLState());
        }
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }

    static void expect(Object expected, Object found) {
        if (!expected.equals(found)) throw new AssertionError("expected " + expected + ", found " + found);
    }
}
