# REPEATABLE READ waiters each took a row that they could not use

- **Found by** a model that tested job queues.
- **Showed:** one hot row fell from about 250 commits a second with 4 clients to 6 with 128.
- **Cause:** after a commit, each waiter was granted the row, found at its gateway that it had changed, and gave it back.
- **Fix:** the request brings its snapshot (`LockUnchanged`). The owner fails it when its turn comes, and passes the turn on. It does not behind a table lock, after which a first statement gets a new snapshot.
- **Taken back:** failing it before it joins the line, as PostgreSQL would. The generated stories expect the wait.
- **Test:** the three tests of waiters in `crates/tablet/tests/owner/crowds.rs`. They count nothing by the clock: the whole line must fail though none rolls back.
