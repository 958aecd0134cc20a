# currval was lost after a drop that was undone

- **Found by** a model that tested the changes to sequences and portals.
- **Showed:** `55000` after `DROP SEQUENCE`, `ROLLBACK TO` and `ROLLBACK`.
- **Cause:** to forget sequences whose creation was undone, the session forgot all that its catalog lacked.
- **Fix:** it forgets those whose OID is yet to be given out.
- **Test:** `crates/leasegrid/tests/stories/sequence_steps.story`.
