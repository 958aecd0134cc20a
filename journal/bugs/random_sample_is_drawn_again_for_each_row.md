# A random sample was drawn again for each row

- **Found by** a model that tested generated queries against PostgreSQL.
- **Showed:** `UPDATE .. WHERE EXISTS (SELECT FROM draw WHERE draw.id = t.id)`, over a view of 100 random rows, wrote 85 to 113. So did 0.2.0.
- **Cause:** a correlated subquery with anything volatile in it ran whole for each outer row, the view included.
- **Fix** (`query/src/bind/subquery.rs`): where `EXISTS`, `IN` or `LATERAL` only matches rows by an equality, which PostgreSQL makes a join, a volatile item of its `FROM`
  runs once. A scalar subquery, or one without such an equality, still draws for each row, as people expect of it.
- **Cost:** the item's rows are held in the gateway's memory, as those of a volatile `WITH` query are.
- **Test:** `tests/faults/fixed/random_sample_is_drawn_again_for_each_row.py` and `tests/clients/test_differential_branches.py`.
