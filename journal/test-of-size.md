# A test that costs do not grow with the cluster

Every cost that would break a table of 40 TB was found by hand, one script at a time, and each had passed CI: tests had a few tablets,
where asking all of them is as cheap as asking one. The rule is now that work costs what it touches, and [one test](../docs/generated-tests.md#size) holds all forms to it.

## Choices

| Option | Outcome |
|---|---|
| Processes, and their `/metrics` | Not built. Upkeep grows with real time, so a busy machine changes the counts, and 60 nodes are 60 processes |
| Limits for each form, as in `cliffs.rs` | Not built. Hundreds of limits would need care at every change, and a ratio needs none |
| All nodes on one thread, with a paused clock | Chosen. A statement takes two or three simulated milliseconds however slow the machine is. Three clusters take 30 to 55 s side by side on a busy one, and 600 MB |

The client still speaks TCP, so the clock may leap while a message is in the kernel. A timer of 1 ms bounds each leap. Large statements ran on a pool
of real threads, during which simulated minutes would pass, so a simulated host now keeps those on its own runtime too.

## What was not steady at first

- **One threshold.** A few rows that share a tablet in the small cluster do not in the large one, so honest forms grow up to twofold. Hence two bounds, with either verdict allowed between them.
- **Four runs in a row.** One form's runs all fell into one burst of upkeep, and it seemed to grow 3.9 times. Five runs in two passes do not.
- **A task's cost over idle.** Audits and sweeps came round 0 to 2 times in a period, at 150 kB each, and the journals' scrub allocated 50 MB over several seconds. Neither the total nor the median second hid that.
  The first two are now off, and memory is the quietest second's. So the test does not see memory that a task allocates only once.
- **Forms that save** allocated 60 to 320 kB from run to run, with journal files of 64 KiB. A slack of 400 kB hid that, but also let an update of 17 kB grow to 1 MB.
  With files of the usual 1 MiB, three runs agreed within 10 kB, so all forms have one slack.
- **A new table** grew 1.8 to 2.4 times, near the bound. Each change of one tablet sent the leader a report on all of its owner's, at 50 bytes each, and a falling rate of requests is several changes.
  Reports now have only the tablets that differ, and it grows 1.3 times. With a node away, the large cluster's extra bytes fell from 114 to 9 kB.
- **A drained queue** had merged in one run of three, so it is drained just before its forms.

With 2,000 rows at the small size, the cluster of 60 nodes passed 10 GB with its default caches, and had not finished after 100 s.

## What it found

Of the causes in `exceptions.txt`, a subquery in `RETURNING` that scans its table was new. So was a loop: a `DROP TABLE` that waited for a commit's outcome asked
its tablet's stores for a confirmation at each step, and each answer woke the next step. On a real network that only wastes round trips until the wait is over. On a paused clock it never ends.
