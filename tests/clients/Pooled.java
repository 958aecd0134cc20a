import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import leasegrid.Lease;

/** Uses the Java library through HikariCP. The caller has made the table that the last argument names. */
public class Pooled {
    interface Work {
        void run() throws Exception;
    }

    static HikariDataSource pool = new HikariDataSource();
    static String table;

    public static void main(String[] args) throws Exception {
        pool.setJdbcUrl(args[0]);
        pool.setUsername(args[1]);
        pool.setPassword(args[2]);
        pool.setMaximumPoolSize(2);
        table = args[3];
        Lease.Terms usual = new Lease.Terms(Duration.ofSeconds(9), Duration.ofSeconds(30), false);
        Lease.Terms impatient = new Lease.Terms(Duration.ofSeconds(9), Duration.ZERO, false);

        try (Lease held = new Lease(pool, usual, table, 7, "it's")) {
            // As many wait as there are connections, and for longer than its term.
            Lease.Terms patient = new Lease.Terms(Duration.ofSeconds(9), Duration.ofSeconds(10), false);
            Callable<Void> waiter = () -> {
                fails("55P03", () -> new Lease(pool, patient, table, 7, "it's").close());
                return null;
            };
            ExecutorService threads = Executors.newCachedThreadPool();
            List<Future<Void>> waiters = threads.invokeAll(List.of(waiter, waiter));
            threads.shutdown();
            for (Future<Void> done : waiters) done.get();
            fails("55P03", () -> new Lease(pool, impatient, table, 7, "it's"));
            write(held);
            try (Connection inAutocommit = pool.getConnection()) {
                fails("25P01", () -> held.use(inAutocommit));
            }
            if (held.lost().isDone()) throw new AssertionError("a renewed lease was lost");
        }
        try (Lease held = new Lease(pool, impatient, table, 7, "it's")) {
            run("SELECT lease_revoke('" + table + "', ROW(7, 'it''s'))");
            held.lost().get(60, TimeUnit.SECONDS);
            fails("55L01", () -> write(held));
            run("SELECT * FROM " + table);
        }
        // Beside another lease, a waiter stays in the line: it is served before one that came later.
        Lease.Terms lasting = new Lease.Terms(Duration.ofHours(1), Duration.ofSeconds(60), false);
        try (Lease other = new Lease(pool, lasting, table, 9);
                Connection rival = DriverManager.getConnection(args[0], args[1], args[2])) {
            Lease first = new Lease(pool, lasting, table, 10);
            ExecutorService threads = Executors.newCachedThreadPool();
            Future<Lease> second = threads.submit(() -> new Lease(pool, lasting, table, 10));
            awaitWaiters(1);
            String acquire = "SELECT lease_acquire('" + table + "', ROW(10), ttl => '1h', wait => '60s')";
            Future<?> third = threads.submit(() -> rival.createStatement().execute(acquire));
            awaitWaiters(2);
            Thread.sleep(1000);
            // A late release would rightly make the waiter give way.
            run("SELECT lease_revoke('" + table + "', ROW(10))");
            second.get().close();
            third.get();
            first.close();
            threads.shutdown();
        }
        // Its renewal waits for a connection.
        try (Lease held = new Lease(pool, new Lease.Terms(Duration.ofSeconds(1), usual.patience(), false), table, 8);
                Connection first = pool.getConnection();
                Connection second = pool.getConnection()) {
            held.lost().get(20, TimeUnit.SECONDS);
        }
        pool.close();
        System.out.println("ok");
    }

    static void awaitWaiters(int count) throws Exception {
        String waiters = "SELECT count(*) FROM leasegrid.leases WHERE NOT granted AND table_name = '" + table + "'";
        for (int tries = 0; tries < 600; tries++) {
            try (Connection db = pool.getConnection(); ResultSet answer = db.createStatement().executeQuery(waiters)) {
                if (answer.next() && answer.getInt(1) == count) return;
            }
            Thread.sleep(50);
        }
        throw new AssertionError("never " + count + " waiters");
    }

    static void write(Lease held) throws SQLException {
        try (Connection db = pool.getConnection()) {
            db.setAutoCommit(false);
            held.use(db);
            db.createStatement().execute("UPDATE " + table + " SET n = n + 1 WHERE id = 7 AND part = 'it''s'");
            db.commit();
        }
    }

    static void run(String sql) throws SQLException {
        try (Connection db = pool.getConnection()) {
            db.createStatement().execute(sql);
        }
    }

    static void fails(String state, Work work) throws Exception {
        try {
            work.run();
        } catch (SQLException error) {
            if (state.equals(error.getSQLState())) return;
            throw error;
        }
        throw new AssertionError("no " + state);
    }
}
