# A slot skipped when another publication took the name of its own

- **Found by** a model that tested slots and clients.
- **Showed:** its backlog was passed over without an error.
- **Cause:** streams look publications up by their present names, and a rename waited for no slot.
- **Fix:** a rename waits for the slots, as a change of `publish` does.
- **Cost:** it leases the publication's tables, and can fail with `55006`.
- **Test:** `tests/faults/fixed/renamed_publication_makes_slot_skip.py`.
