# rows_held_after_cancel

**Found by** a model that tested leases and transactions.

**How it showed.** A locking statement that was cancelled on an idle tablet left its row held for 3 s after `ROLLBACK`.

**Cause.** `Unlock` failed only the requests that were in line. This one was waiting for the tablet's ceiling, and afterwards began its transaction anew.

**Fix.** An owner lists its parked requests by transaction, and `Unlock` fails them all.

**Cost.** One more entry for each parked request.

**Test.** `a_request_that_is_not_yet_in_line_ends_with_its_transaction`.
