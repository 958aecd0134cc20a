# Journal

One file for each key design decision: the problem and how we knew, the options with their numbers, what
failed, and why we chose as we did. Unlike `docs/`, it keeps old figures and wrong guesses. Start with
[fencing-and-credits.md](fencing-and-credits.md), which gives the two ideas that the rest follow from.

A caution on the 32-core machine that several entries name: it was shared with builds, and a stray `taskset` confined
some of that work to 12 of its cores for most of an afternoon. Where an entry gives a load average, trust only its ratios.

Each bug that was shown from outside has a file under its own name in [bugs/](bugs), such as [lease_use_again](bugs/lease_use_again.md): who found it, its
cause, its fix and its test.

## The main job's speed

These entries overrule each other in places. This is what stands.

| Question | What stands | Entries, oldest first |
|---|---|---|
| What could an update cost? | A budget for each stage, beside today's cost | [first-version](first-version.md), [hot-path](hot-path.md), [roofline](roofline.md), [the-core-threads-share](the-core-threads-share.md) |
| What limits 200 machines? | Round trips, packets, and the few machines whose hosts withhold their cores | [where-the-time-goes](where-the-time-goes.md) |
| What gives way at the limits, on 50 machines? | Lost zones, 32 analysts and `ADD COLUMN` cost little. Admitted updates past the peak, and joins beside updates, miss their goals | [limits-on-fifty-machines](limits-on-fifty-machines.md) |
| Does the main job run on a large history? | On 200 machines every answer is right, but the goals of speed are missed | [run-at-full-size](run-at-full-size.md) |
| Who is in the slowest 1%? | Ranges, and the first second of a sudden load | [the-tail](the-tail.md), [the-slowest-updates](the-slowest-updates.md) |
| Which threads? | One core thread, one for sessions with a spare, and one for the journal. Sessions run in stages | [transport-task](transport-task.md), [sql-off-the-core-thread](sql-off-the-core-thread.md), [threads](threads.md), [sessions-in-batches](sessions-in-batches.md), [turns-and-wake-ups](turns-and-wake-ups.md) |
| Naps | Only where a node has one core at most | [hot-path](hot-path.md), [the-tail](the-tail.md), [threads](threads.md), [turns-and-wake-ups](turns-and-wake-ups.md) |
| Seats | For the two busy threads, while nodes share a large machine | [the-tail](the-tail.md), [threads](threads.md), [joins-and-the-core-thread](joins-and-the-core-thread.md#seats), [turns-and-wake-ups](turns-and-wake-ups.md), [long-runs](long-runs.md#seats-a-third-time) |
| Huge pages, other allocators | None | [hot-path](hot-path.md), [the-tail](the-tail.md) |
| The compiler | Link-time and profile-guided optimization, for the shipped program | [shipped-build](shipped-build.md) |
| Rounds of syncs | One, for a record that each store gets whole | [one-round](one-round.md), [the-logs-cpu](the-logs-cpu.md) |
| Records and journal writes | Events share a record until it leaves, and a busy store gathers | [journal-commits](journal-commits.md), [spares-against-waiting](spares-against-waiting.md), [authority](authority.md), [a-record-a-turn](a-record-a-turn.md), [the-owner](the-owner.md) |
| A statement on one key | A cached plan, which never enters the query engine | [point-statements](point-statements.md), [gateway](gateway.md), [one-key-path](one-key-path.md), [cheaper-calls](cheaper-calls.md), [one-driver](one-driver.md), [statement-frames](statement-frames.md), [express-lane](express-lane.md), [the-gateways-cost](the-gateways-cost.md), [paced-prefetch](paced-prefetch.md) |
| Joins beside updates | Idle-class threads that yield; a shorter queue on the links and a ration of the core thread while a node serves; writers' bytes first | [query-threads](query-threads.md), [bulk-budget](bulk-budget.md), [threads](threads.md), [joins-beside-updates](joins-beside-updates.md), [full-links](full-links.md), [joins-and-the-core-thread](joins-and-the-core-thread.md), [join-cpu](join-cpu.md), [a-cheaper-join](a-cheaper-join.md), [priority-inversion](priority-inversion.md), [what-joins-wait-for](what-joins-wait-for.md), [scans-of-written-tables](scans-of-written-tables.md), [one-busy-node](one-busy-node.md), [late-packets](late-packets.md), [long-runs](long-runs.md), [cpu-quotas](cpu-quotas.md) |
| Why do joins not keep 70%? | The machine lacks the cores, of which nine go to sockets | [the-ceiling-of-joins](the-ceiling-of-joins.md) |
| Hot ranges, cold rows and rushes | Ranges are cut ahead of rising keys, and cold rows are decoded on the core thread | [rising-keys](rising-keys.md), [sudden-load](sudden-load.md), [cold-lookups](cold-lookups.md), [two-reads](two-reads.md), [renewals-in-a-rush](renewals-in-a-rush.md), [overload](overload.md) |
| Overload | Places follow the delay of probes, for each gateway and each owner; refusals are paced | [admission-by-delay](admission-by-delay.md), which replaces [overload](overload.md); [past-the-peak](past-the-peak.md) |
| What was checked before 0.6.0? | The long scripts, earlier releases' data, the upgrade and the lab | [release-0.6.0](release-0.6.0.md) |
| The figures of earlier releases | Superseded by [the manual](../docs/performance.md) | [release-figures](release-figures.md) |

## The rest

| Topic | Entries |
|---|---|
| Leases | [lock-table](lock-table.md), [waiting](waiting.md), [fencing-at-the-store](fencing-at-the-store.md), [tablet-owner](tablet-owner.md), [lost-leases](lost-leases.md), [lost-transaction-leases](lost-transaction-leases.md), [answers-under-leases](answers-under-leases.md), [queues-and-hot-keys](queues-and-hot-keys.md), [advisory-locks](advisory-locks.md) |
| Transactions | [true-errors](true-errors.md), [serializable-reads](serializable-reads.md), [sequences](sequences.md), [write-rounds](write-rounds.md), [rights](rights.md), [diagnosis](diagnosis.md), [rounds-of-orders](rounds-of-orders.md), [reads-by-index](reads-by-index.md), [cheap-prepares](cheap-prepares.md), [shared-writes-and-values](shared-writes-and-values.md) |
| Membership and time | [failure-detection](failure-detection.md), [detours](detours.md), [lost-packets](lost-packets.md), [slow-or-dead](slow-or-dead.md), [no-spiral](no-spiral.md), [voters-that-distrust-their-disks](voters-that-distrust-their-disks.md), [removal](removal.md), [accepting-a-loss](accepting-a-loss.md), [three-returned-disks](three-returned-disks.md), [cluster-identity](cluster-identity.md), [cluster-time](cluster-time.md), [healthy-paths](healthy-paths.md), [rolling-upgrades](rolling-upgrades.md), [zones](zones.md), [a-lost-zone](a-lost-zone.md), [slow-nodes](slow-nodes.md), [slow-links](slow-links.md), [packets](packets.md), [renewals-beside-ill-machines](renewals-beside-ill-machines.md), [many-founders](many-founders.md), [replacing-secrets](replacing-secrets.md) |
| Storage | [format-6](format-6.md), [cold-tablets](cold-tablets.md), [size-measured](size-measured.md), [row-encoding](row-encoding.md), [row-versions](row-versions.md), [snapshots-by-node](snapshots-by-node.md), [segment-layout](segment-layout.md), [shared-segment-repair](shared-segment-repair.md), [scrubbing-journals](scrubbing-journals.md), [scrub-period](scrub-period.md), [full-disks](full-disks.md), [bulk-load](bulk-load.md), [parallel-copy](parallel-copy.md), [backup](backup.md), [parallel-backups](parallel-backups.md), [archive-at-scale](archive-at-scale.md), [change-feed](change-feed.md), [placement](placement.md), [quiet-compaction](quiet-compaction.md), [slow-stores](slow-stores.md) |
| SQL | [grammar](grammar.md), [replication](replication.md), [leases-for-pools](leases-for-pools.md), [time-zones](time-zones.md), [unicode-case](unicode-case.md), [one-front-end](one-front-end.md), [definitions](definitions.md), [catalog](catalog.md), [catalog-format](catalog-format.md), [pg-dump](pg-dump.md), [index-builds](index-builds.md), [migrations-beside-leases](migrations-beside-leases.md), [columns-without-a-lock](columns-without-a-lock.md), [postgresql-values](postgresql-values.md), [values-or-refusal](values-or-refusal.md), [foreign-keys](foreign-keys.md), [key-shares](key-shares.md), [user-types](user-types.md), [routines](routines.md), [call-order](call-order.md), [statement-scope](statement-scope.md), [triggers](triggers.md), [notifications](notifications.md), [schemas](schemas.md), [temporary-tables](temporary-tables.md), [merge](merge.md) |
| Queries | [query-planner](query-planner.md), [joins-in-place](joins-in-place.md), [joins-on-many-nodes](joins-on-many-nodes.md), [fair-shares](fair-shares.md), [queued-shuffles](queued-shuffles.md), [operators-on-columns](operators-on-columns.md), [reused-rows](reused-rows.md), [scans-by-tablets](scans-by-tablets.md), [queries-outlast-workers](queries-outlast-workers.md), [lookups-by-trial](lookups-by-trial.md), [query-exchange](query-exchange.md), [copies-in-plans](copies-in-plans.md), [quadratic-operators](quadratic-operators.md), [memory-budget](memory-budget.md), [key-ranges](key-ranges.md), [quadratic-subqueries](quadratic-subqueries.md) |
| Checking | [simulator](simulator.md), [invariants](invariants.md), [generated-tests](generated-tests.md), [test-of-size](test-of-size.md), [changed-tests](changed-tests.md), [loosened-tests](loosened-tests.md), [full-check](full-check.md), [outside-check](outside-check.md), [large-clusters](large-clusters.md), [separate-machines](separate-machines.md), [many-machines-again](many-machines-again.md), [earlier-scale-figures](earlier-scale-figures.md) |
