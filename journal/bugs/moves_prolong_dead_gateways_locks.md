# Moves prolonged a dead gateway's locks

- **Found by** a model that tested locks.
- **Showed:** a row stayed locked for as long as its tablet moved every few seconds.
- **Cause:** each heir of a move or a split gave a transaction a full term. It also began the wait for a prepare's gateway afresh.
- **Fix:** what is left of both passes on, with the terms of explicit leases.
- **Cost:** a renewal that a move loses is no longer made up for. The next comes half a second later.
- **Test:** `moves_do_not_renew_a_silent_gateways_transaction` in `crates/tablet/tests/owner/takeover.rs`, and `moves_do_not_prolong_the_wait_for_a_silent_gateway` in `crates/tablet/tests/owner/prepares.rs`.
