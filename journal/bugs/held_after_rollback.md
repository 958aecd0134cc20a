# held_after_rollback

**Found by** a model that tested the known bugs.

**How it showed.** After `ROLLBACK` had returned, another client's `NOWAIT` found the row held about one time in ten.

**Cause.** Dropping a transaction's holder spawned a task to send `Unlock`, and the client was answered meanwhile.

**Fix.** Every end of a transaction waits for its owners: a rollback, an error, a failed commit, and a failed `lease_acquire` of several keys. A silent owner holds that up for at most a second.

**Cost.** Those ends take one more round trip. A commit that succeeds takes none.

**Test.** `a_rollback_and_a_lone_statement_return_with_their_rows_free`, `a_failed_acquire_returns_with_its_keys_free` and `a_silent_owner_holds_up_a_rollback_only_briefly`.
