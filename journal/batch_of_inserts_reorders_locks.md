# A batch of inserts waited in another order than its client's

- **Found by** a model that tested clients and drivers.
- **Showed:** `40P01` between transactions that kept one agreed order, if one sent inserts in a batch: with falling keys, into two tables, or with a unique index.
- **Cause:** the batch put off all its leases, and then waited for them by table and key. Updates did the same with new unique values.
- **Fix:** `BatchOrder` notices a key that comes before one that is owed, and what is owed is then taken first. A batch that begins its transaction still
  asks for all at once, but without waiting, and starts again one statement at a time if a key is taken. Later in a transaction that would need a way to give
  back only some leases, which owners do not have.
- **Cost:** past a transaction's first batch, up to a lease round for each key and unique value. For 1,000 inserts, in a lightly optimized build on a busy
  machine, about 0.05 s became 0.45 s with random keys, and 2.3 s with given keys and a unique index. Rising keys alone cost nothing more. Nor do `COPY` and one `INSERT` of many rows.
- **Test:** the two `test_a_batch_*` in `tests/clients/test_differential_pipelines.py`.
