# A negated OR read a subquery that was skipped

- **Found by** a model that tested generated queries against PostgreSQL.
- **Showed:** `22000` from `LEFT JOIN b ON NOT (a.k = 1 OR NOT b.id = (SELECT ..))`, and from the same condition in `EXISTS`.
- **Cause:** the subquery ran only for rows that passed the first part. But the condition was taken apart, and its second part became the join's key, which is computed for every row.
- **Fix** (`query/src/bind/branch.rs`): the subqueries of a condition that will be taken apart have no guard. Their errors are still values.
- **Cost:** they also run for rows that an earlier part rejects, unless that part filters first, as in the same condition written with `AND`.
- **Test:** `tests/faults/fixed/negated_or_in_outer_join_reads_skipped_subquery.py` and `tests/clients/test_differential_branches.py`.
