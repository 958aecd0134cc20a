# The release of a lost range said true

- **Found by** a model that tested client histories under faults.
- **How it showed.** `lease_release(table, key, token)` said true of a range that had ended at another tablet, where a rival had written.
- **Cause.** It released the whole range, but returned the answer of the named key's tablet.
- **Fix.** Renewals, releases and checks share one function, which returns the answer of all tablets.
- **Cost.** Nothing.
- **Test.** `the_release_of_half_a_range_says_that_it_had_ended` in `tablet/tests/owner/ranges.rs`.
