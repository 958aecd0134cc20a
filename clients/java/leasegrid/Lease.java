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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.sql.DataSource;

/** An explicit lease that suits a pool: no connection keeps it, and it is renewed in the background. */
public final class Lease implements AutoCloseable {
    /** The term, how long to queue, and whether other shared leases are allowed in place of writes. */
    public record Terms(Duration ttl, Duration patience, boolean shared) {
        public static final Terms DEFAULT = new Terms(Duration.ofSeconds(3), Duration.ofSeconds(5), false);
    }

    private static final String LEASE_LOST = "55L01";
    private static final String CANCELLED = "57014";
    /** A broken or ended connection, a conflict, an unknown outcome, a silent owner, a lease that is still taken. */
    private static final List<String> PASSING = List.of("08", "57P", "40001", "40003", "58000", "55P03");
    private static final long PAUSE_NANOS = 50_000_000;
    /** A renewal or release that is this late may lack a connection, so the process's waiters give up theirs. */
    private static final long LATE_NANOS = 250_000_000;
    private static final Set<Lease> HELD = ConcurrentHashMap.newKeySet();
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
    private volatile long due;
    private volatile long expiry;
    private volatile boolean released;

    /** Acquires the lease of the key with these values. If it stays taken, the exception's state is 55P03. */
    public Lease(DataSource pool, Terms terms, String table, Object... key) throws SQLException, InterruptedException {
        this.pool = pool;
        this.table = table;
        this.key = List.of(key);
        ttlNanos = terms.ttl().toNanos();
        token = acquire(terms);
        due = System.nanoTime() + ttlNanos / 3;
        expiry = System.nanoTime() + ttlNanos;
        HELD.add(this);
        lost.thenRun(() -> HELD.remove(this));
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
        call(connection, statement -> {}, "lease_use", "?", token);
    }

    /** Releases the lease. If the cluster is out of reach, it is left to expire. */
    @Override
    public void close() throws SQLException {
        released = true;
        if (due - System.nanoTime() > 0) due = System.nanoTime();
        try {
            callInPool("lease_release");
        } catch (SQLException error) {
            if (!isPassing(error)) throw error;
        } finally {
            HELD.remove(this);
        }
    }

    private long acquire(Terms terms) throws SQLException, InterruptedException {
        // With the same request_id, an acquire whose reply was lost returns the same lease.
        String rest = "mode => ?, ttl => ?::interval, wait => ?::interval, request_id => ?, attach => false";
        String mode = terms.shared() ? "shared" : "exclusive", request = UUID.randomUUID().toString();
        long deadline = System.nanoTime() + terms.patience().toNanos();
        while (true) {
            AtomicBoolean gaveWay = new AtomicBoolean();
            try (Connection connection = pool.getConnection()) {
                long wait = holderIsLate() ? 0 : Math.max(deadline - System.nanoTime(), 0);
                Consumer<PreparedStatement> watch = statement -> {
                    if (wait > 0) giveWay(statement, gaveWay);
                };
                Object granted = call(connection, watch, "lease_acquire", rest, mode, interval(ttlNanos), interval(wait), request);
                commit(connection);
                return (Long) granted;
            } catch (SQLException error) {
                boolean isOwnCancel = CANCELLED.equals(error.getSQLState()) && gaveWay.get();
                if (!isOwnCancel && (!isPassing(error) || System.nanoTime() - deadline > 0)) throw error;
                TimeUnit.NANOSECONDS.sleep(PAUSE_NANOS);
            }
        }
    }

    private static boolean holderIsLate() {
        long now = System.nanoTime();
        return HELD.stream().anyMatch(lease -> now - lease.due > LATE_NANOS && lease.expiry - now > 0);
    }

    /** Until the statement is closed, cancels it whenever a holder is late. */
    private static void giveWay(PreparedStatement statement, AtomicBoolean gaveWay) {
        CompletableFuture.delayedExecutor(PAUSE_NANOS, TimeUnit.NANOSECONDS, THREADS).execute(() -> {
            try {
                if (statement.isClosed()) return;
                if (holderIsLate()) {
                    gaveWay.set(true);
                    statement.cancel();
                }
                giveWay(statement, gaveWay);
            } catch (SQLException closed) {
                // Its wait is over.
            }
        });
    }

    private void renew() {
        long sent = System.nanoTime();
        try {
            callInPool("lease_renew");
            expiry = sent + ttlNanos;
            if (!released) due = System.nanoTime() + ttlNanos / 3;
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

    private void callInPool(String function) throws SQLException {
        try (Connection connection = pool.getConnection()) {
            call(connection, statement -> {}, function, "?", token);
            commit(connection);
        }
    }

    private static void commit(Connection connection) throws SQLException {
        if (!connection.getAutoCommit()) connection.commit();
    }

    private Object call(Connection connection, Consumer<PreparedStatement> watch, String function, String rest, Object... values)
            throws SQLException {
        String row = String.join(", ", Collections.nCopies(key.size(), "?"));
        List<Object> arguments = new ArrayList<>(List.of(table));
        arguments.addAll(key);
        arguments.addAll(Arrays.asList(values));
        try (PreparedStatement call = connection.prepareStatement("SELECT " + function + "(?, ROW(" + row + "), " + rest + ")")) {
            for (int at = 0; at < arguments.size(); at++) call.setObject(at + 1, arguments.get(at));
            watch.accept(call);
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
