# Rights that expire

## The problem

Privileges are checked when a statement is planned, from the node's copy of the catalog. A commit told every live node, and a node in use
checked each second. A node that was paused during a `REVOKE`, and then had no client, served the next statement by the old rights 20 s
later. A login that could not read the catalog fell back on the old password. [catalog.md](catalog.md) had turned down a lease on the
catalog, because a change must then wait for any node that is down. That is true, but only changes that take rights away need to.

## Options

These were argued, not measured.

| Option | For each cached statement | Why not |
|---|---|---|
| Read the catalog's version | One round trip | One tablet on every path |
| Raise the table's version, so that tablets refuse the plan | Nothing | A `REVOKE` would wait for every lease on every table that the role can reach, and passwords have no tablet |
| Send the catalog's version with each request, for owners to compare | 8 bytes | The owner may be the node that missed it. Telling every tablet first is a commit across the whole cluster |
| Check first if the last check is old, and let the commit return at once | A clock reading | Fixes the reproduction, and leaves a window as long as that age |
| The same, and the commit waits until every node has answered or the age has passed | A clock reading | Chosen |

A node trusts its copy for 3 s from when a check began. One in use checks each second, so its statements never wait, and it rides out a
takeover of the catalog's tablet, which takes under a second. The commit waits only if a node fails to answer: on eight local nodes, on a busy machine,
a `REVOKE` took 46 ms with all up, and 3.41 s with one killed. That wait has since moved before the commit: see [old_definition_after_new_one](bugs/old_definition_after_new_one.md).

## What it costs

- If the catalog's tablet is away for more than 2 to 3 s, roles other than `leasegrid` wait, and fail after 10 s. The alternative is to serve
  by rights that may be gone. Statements that read no table are exempt, so that renewals go on.
- The first statement on a node that has been idle pays one round trip.
- It assumes that a node's monotonic clock or its calendar counts a pause, since trust ends by either, and that the first is not an eighth slower than the committer's.
  A node on which both stood still cannot tell that it was paused, short of a round trip for each statement.

## A role is not its name

Grants name roles, and `DROP ROLE` refuses while any does, so the catalog is safe from namesakes. Sessions and leases were not. A session
now keeps its role's oid, and fails with `42501` once the name means anything else. PostgreSQL leaves such a session the rights of
`PUBLIC`; that would have meant passing oids to every check, for a session that should be gone.

A lease stores its role as text. The oid now follows the name after a NUL, which no name contains, so no stored type changed. A lease from
before has a bare name, and matches by that.

Reading the code found one more: a REPEATABLE READ transaction keeps its catalog, and so kept its rights for as long as it liked. It now
keeps only the tables and views, and takes roles, privileges and sequences from the latest.

## After a lost catalog

A spare copy follows the commit, so it may lack a `REVOKE`. Version 5 had six nodes note each change's keys first, and `accept-loss` stripped only the entries that a note named.
Every way in which a note can be lost then needed a rule: full disks, damage, six lost nodes, an old disk. The last two rules contradicted each other. Believing any one gap
[stripped all rights needlessly](bugs/one_damaged_note_strips_all_rights.md), and believing a survivor [revived a revoked right](bugs/old_disk_vouches_for_revoked_rights.md).

So `accept-loss` now strips all, and writes what it took as SQL. That costs an operator one review and one `psql -f` after a disaster, and nothing names the last changes any more.
It saves a round and a sync on six nodes in every change of the catalog, which we did not time.

Until `finalize`, nodes of version 5 still count on notes. Merely acknowledging theirs would let their `accept-loss` trust a record with holes, also after a node has gone back.
So 0.6.0 sends notes, keeps none, and says so, in its answers and in the old file.

## Suspicions that did not hold

- A view that filters by `current_user` might show a hidden value in an error under joins, grouping or locks. 31 such statements ran over five kinds of view, with and without
  the fast paths, and none showed it.
- `lease_use` still returns true for a role's own lease after `REVOKE`. But reads and writes under it fail with `42501`, and it does not prolong the lease, even in an open
  transaction: a waiting writer got the row after 2.9 s of a term of 3.
- An archive restore might grant on `public` again. The generated test of definitions revokes there, and compares every right after both kinds of restore.
