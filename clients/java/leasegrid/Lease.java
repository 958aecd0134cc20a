package leasegrid;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;

/** An explicit lease that suits a pool: no connection keeps it, and it is renewed in the background. */
public final class Lease implements AutoCloseable {
    /** The term, how long to queue, and whether other shared leases are allowed in place of writes. */
    public record Terms(Duration ttl, Duration patience, boolean shared) {
        public static final Terms DEFAULT = new Terms(Duration.ofSeconds(3), Duration.ofSeconds(5), false);
    }

    private static final String LEASE_LOST = "55L01";
    /** A broken or ended connection, a conflict, an unknown outcome, a silent owner, a lease that is still taken. */
    private static final List<String> PASSING = List.of("08", "57P", "40001", "40003", "58000", "55P03");
    private static final long PAUSE_NANOS = 50_000_000;
    /** Waiters share this, so that a renewal which queues behind them all for a connection is not late. */
    private static final long TURN_NANOS = 250_000_000;
    /** The leases that this process holds or waits for. */
    private static final Set<Lease> OPEN = ConcurrentHashMap.newKeySet();
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(work -> {
        Thread thread = new Thread(work, "leasegrid-leases");
        thread.setDaemon(true);
        return thread;
    });

    private final DataSource pool;
    private final String table;
    private final List<Object> key;
    private final long ttlNanos;
    private final long token;
    private final CompletableFuture<Void> lost = new CompletableFuture<>();
    private volatile long expiry;
    private volatile boolean released;

    /** Acquires the lease of the key with these values. If it stays taken, the exception's state is 55P03. */
    public Lease(DataSource pool, Terms terms, String table, Object... key) throws SQLException, InterruptedException {
        this.pool = pool;
        this.table = table;
        this.key = List.of(key);
        ttlNanos = terms.ttl().toNanos();
        OPEN.add(this);
        try {
            token = acquire(terms);
        } catch (Throwable error) {
            OPEN.remove(this);
            throw error;
        }
        lost.thenRun(() -> OPEN.remove(this));
        expiry = System.nanoTime() + ttlNanos;
        after(ttlNanos / 3, this::renew);
        watch();
    }

    public long token() {
        return token;
    }

    /** Completes when the cluster says that the lease has ended, or a term has passed without a renewal. */
    public CompletableFuture<Void> lost() {
        return lost.copy();
    }

    /** Puts the connection's transaction under the lease, or throws 55L01. In autocommit, it throws 25P01. */
    public void use(Connection connection) throws SQLException {
        if (connection.getAutoCommit()) throw new SQLException("use protects only a transaction, so turn autocommit off", "25P01");
        call(connection, "lease_use", "?", token);
    }

    /** Releases the lease. If the cluster is out of reach, it is left to expire. */
    @Override
    public void close() throws SQLException {
        released = true;
        OPEN.remove(this);
        try {
            callInPool("lease_release", "?", token);
        } catch (SQLException error) {
            if (!isPassing(error)) throw error;
        }
    }

    private long acquire(Terms terms) throws SQLException, InterruptedException {
        // With the same request_id, an acquire whose reply was lost returns the same lease.
        String rest = "mode => ?, ttl => ?::interval, wait => ?::interval, request_id => ?, attach => false";
        String mode = terms.shared() ? "shared" : "exclusive", request = UUID.randomUUID().toString();
        long deadline = System.nanoTime() + terms.patience().toNanos();
        while (true) {
            // Keeping its place in the line keeps a connection, which another lease may need for a renewal.
            long left = Math.max(deadline - System.nanoTime(), 0), count = OPEN.size();
            String wait = interval(count == 1 ? left : Math.min(left, TURN_NANOS / count));
            try {
                return (Long) callInPool("lease_acquire", rest, mode, interval(ttlNanos), wait, request);
            } catch (SQLException error) {
                if (!isPassing(error) || System.nanoTime() - deadline > 0) throw error;
                TimeUnit.NANOSECONDS.sleep(PAUSE_NANOS);
            }
        }
    }

    private void renew() {
        long sent = System.nanoTime();
        try {
            callInPool("lease_renew", "?", token);
            expiry = sent + ttlNanos;
            after(ttlNanos / 3, this::renew);
        } catch (SQLException error) {
            after(PAUSE_NANOS, LEASE_LOST.equals(error.getSQLState()) ? () -> lost.complete(null) : this::renew);
        }
    }

    /** A renewal can hang, in the pool or on the network, so the time is kept apart. */
    private void watch() {
        long left = expiry - System.nanoTime();
        if (left > 0) after(left, this::watch);
        else lost.complete(null);
    }

    private void after(long nanos, Runnable work) {
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, THREADS).execute(() -> {
            if (!released && !lost.isDone()) work.run();
        });
    }

    private Object callInPool(String function, String rest, Object... values) throws SQLException {
        try (Connection connection = pool.getConnection()) {
            Object answer = call(connection, function, rest, values);
            if (!connection.getAutoCommit()) connection.commit();
            return answer;
        }
    }

    private Object call(Connection connection, String function, String rest, Object... values) throws SQLException {
        String row = String.join(", ", Collections.nCopies(key.size(), "?"));
        List<Object> arguments = new ArrayList<>(List.of(table));
        arguments.addAll(key);
        arguments.addAll(Arrays.asList(values));
        try (PreparedStatement call = connection.prepareStatement("SELECT " + function + "(?, ROW(" + row + "), " + rest + ")")) {
            for (int at = 0; at < arguments.size(); at++) call.setObject(at + 1, arguments.get(at));
            try (ResultSet answer = call.executeQuery()) {
                answer.next();
                return answer.getObject(1);
            }
        }
    }

    private static boolean isPassing(SQLException error) {
        String state = error.getSQLState();
        return state == null || PASSING.stream().anyMatch(state::startsWith);
    }

    private static String interval(long nanos) {
        return nanos / 1000 + " microseconds";
    }
}
