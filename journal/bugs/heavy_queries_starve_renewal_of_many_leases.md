# Heavy statements starved the renewal of many leases

- **Found by** a model that tested limits on one machine.
- **How it showed.** Beside 48 sessions that worked on long texts, a renewal of 10,000 leases took 10 s.
- **Cause.** Above 512 leases it moved to the few threads that run all large statements, and queued there for each 1,024.
- **Fix.** It stays on the serving thread, ahead of other sessions, and gives way after each 1,024 leases. Those parts now travel side by side. A release goes in batches likewise.
- **Cost.** The serving thread does that work: one copy of the list, and then short steps.
- **Test.** `tests/faults/fixed/heavy_queries_starve_renewal_of_many_leases.py`.
