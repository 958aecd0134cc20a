# `accept-loss` said that a sound table could only be dropped

- **Found by** reading the output of `lost_catalog_closes_surviving_tables.py`, after a run on a starved host.
- **Showed:** the catalog was lost while a commit to it and to a table was undecided. `accept-loss` said that the table "can only be dropped", and then reopened it.
- **Cause:** a closed tablet with any undecided commit answered that the definition had changed.
- **Fix:** only an undecided layout keeps it from saying that it is closed.
- **Test:** `an_undecided_write_does_not_make_a_loss_look_like_a_new_definition`, in `tablet/tests/owner/losses.rs`.
