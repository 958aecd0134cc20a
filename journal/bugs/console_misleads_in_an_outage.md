# The console and the metrics misled in an outage

- **Found by** a model that tested the console; the metrics by one that tested the operator's tools.
- **How it showed.** With its node or three voters dead, the console said "8 of 8 up", and so did a cut-off node's
  `/metrics`. Plots drew across the gap, and a renewal of 7 s as 3 s. A range lease had no holder, an `UPDATE` or `COPY`
  was "No query is running", one failed listing blanked both, and lists were cut short silently. A password outside
  Latin-1 was a script error.
- **Cause.** The last answer and the cached map were shown as the present. Leases were matched by their first key's text,
  and only distributed queries were listed.
- **Fix.** A failed or late answer withdraws its figures and breaks the plots. Nodes' states are unknown unless a leader
  answers, in the metrics too. Holders are found by overlap, from the owners; running queries include every active
  session. Each list is fetched by itself and says what it leaves out. The password travels as UTF-8.
- **Cost.** A scrape asks the leader once, and takes 2 s when none answers. `nodes{state}` then has only `unknown`.
- **Test.** `crates/leasegrid/tests/cluster/console.rs`.
