# Many long reads at once broke the connection, again and again

- **Found by** a model that tested the transport.
- **How it showed:** A thousand sessions of one node read a row of 1 MB. The owner dropped the connection about three times a second, every read failed with `58000` after 20 s, and renewals were cut off with them.
- **Cause:** A connection was dropped once 512 MiB were queued on it, whatever they were. The gateway then asked for all of it again. Large calls could do the same.
- **Fix:** Only requests that no task waits for count towards the limit, since nothing else bounds those. Replies and awaited calls are bounded by those who wait, and by their memory budgets.
- **Cost:** The limit is checked once a second, and a paused peer can hold awaited messages until its connection breaks after 10 s.
- **Test:** `any_amount_of_calls_and_replies_that_are_awaited_gets_through` in `crates/mux/tests/own_traffic.rs`.
