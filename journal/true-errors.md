# Errors and retries that tell the truth

## An error after the commit

A lone statement commits before its rows are sent. That frees its leases at once, and lets the node retry it unseen. But a timeout or a
cancel could still strike while a slow client took the rows, and `57014` says that nothing was saved.

PostgreSQL sends the rows first. Doing so here would hold the leases for as long as the client is slow, and a lease lost then could no
longer be retried. So the order stays, and a statement that has committed can no longer be cancelled. If its session must end anyway, it gets
`40003`. Both were only argued.

## An acquire that was granted after all

A timeout can strike while an owner saves a grant. The client then heard `57014`, and a lease that nobody knew of stood for its whole term,
which may be a day. Waiting for the answer, as a one-row write does, would have meant passing the cancel through every expression. Instead
the dropped request is sent again from the background, as a conversion that can only find, and what it finds is released.

## A retry from another start

A commit that fails ends the transaction, which undoes `SET LOCAL`. The retry then ran with the session's earlier settings, and wrote
another tenant's name. The reverse held too: what the failed try had done through `set_config` or `nextval` stayed.

We could have split the commit in two, and ended the transaction only after the last try. That mends the first half alone. Instead each
statement and script takes a bookmark (now `Mark`, in `sql/src/driver/restart.rs`): a reference to the settings, and a few words. What a bookmark cannot
restore, such as `setval` or a signal to another session, now rules out a retry, as lease calls always did.

## A Sync that ends nothing

An Execute commits at once if a Sync is next in the buffer, which saves a step. Drivers send that Sync also behind `COPY FROM STDIN`, where the
protocol says to ignore it. The rows were then saved although a later statement before the real Sync failed.
