# A large `DELETE` held up other unique values

- **Found by** a model that tested the fix in [large_delete_makes_insert_drop_its_row](large_delete_makes_insert_drop_its_row.md), which brought it in.
- **Showed:** an insert of new values waited for the open delete.
- **Cause:** the delete leased the whole range of the values that it freed.
- **Fix:** it marks that range in a mode that holds up no writer. Whoever finds a value taken asks the marker's gateway whether its load has that key. If so it gives up the entry, which the load's commit needs, and waits for the mark.
- **Cost:** a round before `23505`, and for each `DO NOTHING` that a unique index makes skip. Until version 5 is active, the range is leased as before.
- **Test:** `tests/faults/fixed/large_delete_holds_up_other_unique_values.py`, and `large_changes_hold_only_their_own_values.py`.
