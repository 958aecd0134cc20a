# A loaded row took a unique value before it was free

- **Found by** a model that tested slots and clients.
- **Showed:** with a partial index and two loads, a subscriber would stop at `23505`.
- **Cause:** a deleting load barred later loads only if it freed entries, and a loaded row can have no remark.
- **Fix:** any deleting load bars them, on a published table with a unique index.
- **Cost:** that insert must fit a transaction's 1 GiB.
- **Test:** `tests/faults/fixed/loaded_row_takes_unique_value_too_early.py`.
