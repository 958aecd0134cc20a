# deadlock_never_broken_on_long_links

**Found by** a model that tested client histories under faults.

**How it showed.** With a round trip of 160 ms, both transactions of a deadlock waited for ever.

**Cause.** A search gave each owner a fixed 250 ms, and took silence for "nobody waits here". An answer takes two round trips.

**Fix.** The limit doubles after each miss, and starts again after a minute in which it was not needed (`types/src/patience.rs`). So do the limits on asking for a prepare's votes, on a split's first records and on auditing a store. The census for `status` allows for the round trip.

**Cost.** After an owner has been silent, searches that meet another silent one wait longer, 8 s at most.

**Test.** `a_deadlock_is_broken_over_long_links`.
