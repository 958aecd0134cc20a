# A second `lease_use` revived a refused write

- **Found by** a model that tested leases and transactions.
- **How it showed.** A's lease was taken over by B, who committed. A called `lease_use` again, or acquired again by name, and its older
  write then committed over B's.
- **Cause.** The later call replaced the transaction's hold with one that named the newest user.
- **Fix.** A transaction keeps its first hold on each lease. A second `lease_use` only checks it.
- **Cost.** Nothing.
- **Test.** `lease_users.story`.
