# The console lagged, and wiped selections

- **Found by** a model that tested the console.
- **Showed:** it stayed green for 5 s after three voters died, linked to silent nodes, kept a stale refusal, and wiped a selection at each refresh.
- **Cause:** the verdict, tiles and links followed only the slow status, and each list was replaced whole.
- **Fix:** they follow the readings too. A refresh changes only what differs. An attempt clears the last refusal.
- **Cost:** None.
- **Test:** `crates/leasegrid/tests/cluster/console.rs`.
