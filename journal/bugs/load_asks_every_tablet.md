# A load told every tablet of its table

- **Found by** loading a history on 50 machines.
- **How it showed.** Each tablet logged each load's start and end, and heard of it every 5 s. Two hundred loads at 20,000 tablets make 800,000 messages a second.
- **Cause.** A load announced itself before it knew any of its keys.
- **Fix.** It [tells the tablets that its keys reach](../bulk-load.md#telling-only-the-tablets-that-it-reaches), as it comes to them.
- **Test.** `load_asks_every_tablet.py`, and three in `crates/tablet/tests/owner/loads.rs`.
