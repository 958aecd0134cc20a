# An abandoned first try disowned its retry

- **Found by** a model that tested leases and transactions.
- **How it showed.** A paused node woke and sent an acquire that its client had given up on. The retry's connection, which held the lease,
  then failed with `55L01`.
- **Cause.** An acquire that found its name made itself the lease's user.
- **Fix.** It leaves the user alone. The connection takes the lease over at its next read or write, unless another user has come since.
- **Cost.** One more round for an attached acquire with a name, and two at the first use of a lease that it found.
- **Test.** `lease_users.story`.
