# Scrubs of segments missed rot, or came days late

- **Found by** reading the guarantees.
- **How it showed.** `status` said healthy over a damaged shard: for as long as the page cache had a sound copy, and for days on a large store.
- **Cause.** A scrub read through the cache, and then rested twenty times as long as it had worked. It also began with the same file after each start, so frequent restarts kept it from the last ones.
- **Fix.** It drops each file from the cache before it reads it, rests a minute whatever the store's size, and [goes on where it was](restart_forgets_damage.md) after a restart.
- **Cost.** A large store reads up to 20 MiB/s all the time, where it did so a twentieth of the time. A lookup may miss the cache while its file is being scrubbed.
- **What remains.** Rot is unknown until the scrub reaches it, which takes at least 15 hours for each TiB on a node.
- **Tests.** `a_large_store_rests_no_longer_between_scrubs_than_a_small_one` and `a_scrub_finds_rot_under_the_cache` in `crates/rows/tests/bad_disks.rs`.
