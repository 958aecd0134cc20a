# A crash loop made intact logs count as lost

**Found by** a model that tested control.

**How it showed.** Five nodes restarted 258 times during an outage. Their tablets then never opened, and `accept-loss` offered to empty them.

**Cause.** A store kept its last 256 runs, and answered as if wiped for a log that named an earlier one.

**Fix.** It also keeps every run that a log in the map names, and forgets none before it has a map. A run that an earlier release
has already forgotten cannot be brought back.

**Cost.** One pass over the map at each start, on a node that has started more than 256 times.

**Test.** `a_store_answers_for_a_log_however_often_it_has_restarted_since` in `crates/log/tests/faults.rs`. The script that found it takes minutes.
