# A live shared lease was called lost

- **Found by** a model that tested leases and transactions.
- **How it showed.** After `lease_use` of another shared lease on some of its keys, a connection's own shared lease gave `55L01`, and could
  not be released.
- **Cause.** Attaching a lease counted all that it overlapped as ended, which is true only if one of them is exclusive.
- **Fix.** Such a borrowed lease is not attached. The transaction keeps it beside the attached ones, and checks it at each read of its keys
  and at the commit.
- **Cost.** One more round for those reads.
- **Test.** `lease_users.story`.
