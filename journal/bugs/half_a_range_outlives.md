# Half of a range outlived the other

- **Found by** a model that tested the known bugs, and `tests/promises/run.py --mix crush --seed 118`.
- **How it showed.** A takeover gave one tablet's part of a range a new term, and the other part ran out. Seconds after a rival had been
  granted a key of the range, the old holder's write in it was saved. The manual allowed this.
- **Cause.** Reads and one-row writes asked only their key's tablet. Renewals also kept the surviving part alive.
- **Fix.** A write under a range goes through a commit, which asks every part. Each read and lock first asks every part
  (`txn/src/fence.rs`). A read or renewal that finds a part missing ends the rest. The manual now says that a range is live everywhere or
  nowhere.
- **Cost.** One more round for each read under a range or prefix, and all its owners must be up. A connection with an attached range makes
  its one-row writes in three or four rounds instead of one.
- **Test.** `half_a_range_serves_no_read_or_write` and `a_renewal_does_not_keep_half_a_range_alive` in `tablet/tests/owner/ranges.rs`.
