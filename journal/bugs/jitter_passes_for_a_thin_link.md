# Jitter passed for a thin link

- **Found by** a model that tested the fix in [renewals_on_thin_links](renewals_on_thin_links.md), which brought it in.
- **Showed:** with 30 ms of jitter on fast links, an insert of 200 kB took 40 s instead of 4, or failed with `40003`.
- **Cause:** a round's 75th percentile of delay took the bulk budget down to one packet.
- **Fix:** only its shortest delay does. A queue delays every packet, and jitter only some.
- **Cost:** a thin link is noticed later. Three runs of `renewals_on_thin_links` gave a p99 of 184, 207 and 321 ms.
- **Tests:** `tests/faults/long/jitter_passes_for_a_thin_link.py`, and `jitter_does_not_pass_for_a_thin_link` in `mux/src/limit.rs`.
