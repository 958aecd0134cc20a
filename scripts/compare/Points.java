// usage: Points URL read|update CLIENTS SECONDS. Prints the statements a second that JDBC ran, after a second's warm-up.

import java.sql.DriverManager;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

public class Points {
    public static void main(String[] arguments) throws Exception {
        boolean reads = arguments[1].equals("read");
        String sql = reads ? "SELECT version, manifest FROM parcels WHERE id = ?" : "UPDATE parcels SET version = version + 1 WHERE id = ?";
        int clients = Integer.parseInt(arguments[2]), seconds = Integer.parseInt(arguments[3]);
        Callable<Long> client = () -> {
            try (var db = DriverManager.getConnection(arguments[0]); var statement = db.prepareStatement(sql)) {
                long start = System.nanoTime() + 1_000_000_000L, done = 0;
                for (long now; (now = System.nanoTime()) < start + seconds * 1_000_000_000L; done += now >= start ? 1 : 0) {
                    statement.setInt(1, ThreadLocalRandom.current().nextInt(1, 1_000_001));
                    if (!(reads ? statement.executeQuery().next() : statement.executeUpdate() == 1)) throw new AssertionError("no row");
                }
                return done;
            }
        };
        var threads = Executors.newFixedThreadPool(clients);
        var results = threads.invokeAll(Collections.nCopies(clients, client));
        threads.shutdown();
        long total = 0;
        for (var result : results) total += result.get();
        System.out.println(total / seconds);
    }
}
