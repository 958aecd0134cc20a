# A late store crowded a segment for good

- **Found by** a model that read the code.
- **How it showed.** With one store stalled and one full, a flush put two shards on one machine, where they stayed.
- **Cause.** A write prefers any store that answers to one that is late, and that choice was final.
- **Fix.** The write still does. The segment is spread once the store takes shards again, and `status` has a note
  meanwhile.
- **Cost.** While the only better store refuses, a tablet tries up to four shards every 10 s.
- **Test.** `what_a_late_or_full_store_has_crowded_is_spread_once_it_is_well` in `crates/rows/tests/rows/machines.rs`.
