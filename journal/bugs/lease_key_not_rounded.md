# A lease's key was not rounded as its row's is

- **Found by** a model that read the lease code.
- **How it showed.** On a `numeric(5,2)` key, a lease on `1.499` did not cover the row that this literal inserts.
- **Cause.** The key was converted to the column's type without its precision and scale.
- **Fix.** It is rounded as a stored value is. The end of a range is not, since that could leave out a row below it.
- **Cost.** Nothing.
- **Test.** `lease_users.story`.
