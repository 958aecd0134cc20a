# held_after_lone_statement

**Found by** a model that tested leases and transactions.

**How it showed.** After a lone statement that locked rows and wrote none, the same client's `NOWAIT` failed with 55P03 about once in a hundred tries.

**Cause.** Such a statement ends as a rollback does, and so had [the same bug](held_after_rollback.md).

**Fix.** It waits for its owners too.

**Cost.** One more round trip for such a statement.

**Test.** `a_rollback_and_a_lone_statement_return_with_their_rows_free`.
