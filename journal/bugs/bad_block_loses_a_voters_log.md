# One bad block cost a voter its whole log

- **Found by** reading the fix of [bad_sector_in_a_spare_file](bad_sector_in_a_spare_file.md).
- **Showed.** With one bad sector in each of three voters' journals, a cold start waited for `accept-loss`. With one in all five, the map was gone.
- **Cause.** Each record builds on those before it, so the file counted as missing. A flipped bit made it pass for an old one.
- **Fix.** A node that has a log writes it to two files at once, and scrubs both. Reading on past the damage was rejected: a snapshot holds clients' keys, which could pass for records.
- **Cost.** Voters write and sync the journal twice, side by side.
- **Tests.** `a_bad_block_at_every_voter_costs_nothing` in `crates/control/tests/plane/voters.rs`, and `tests/faults/long/bad_block_loses_a_voters_log.py`.
