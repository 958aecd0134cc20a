# Former voters revived an old map

**Found by** a model that tested storage.

**How it showed.** Three voters had been replaced, and one of them had a flipped bit in its old log. At a cold start they came up first, with
two wiped nodes, and elected a leader for the founding map. The true voters joined it, `status` was healthy, and the stores deleted every table.

**Cause.** A cold start awaited only the voters that the longest log in sight named. Each node had saved the true voters, but with no
version. And a node took any map of its cluster, whatever it had seen before.

**Fix.** Every node saves the version and era of its latest map. A cold start awaits that map's voters too, and goes on only from a log that
holds it. Each cold start begins an era with a random id, since an old history soon counts past the lost versions. A node takes no map,
and no leader admits it, unless the map descends from the one that it saw. So a table that a store's map lacks was dropped.
`accept-loss` still goes back, by a leap of the version. Contacts that the last release saved have no version, and are always awaited.

**Cost.** Control's journal is at version 3. Every node syncs it up to five times a second while the map changes. A cold start has one more commit.

**Tests.** `crates/control/tests/plane/history.rs`, which has the same steps on a paused clock.
