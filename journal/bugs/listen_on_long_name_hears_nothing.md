# `LISTEN` on a long name heard nothing

- **Found by** a model that tested slots and clients.
- **Showed:** notifications to its first 63 bytes were missed.
- **Cause:** the name was neither cut nor refused.
- **Fix:** `LISTEN`, `UNLISTEN` and `NOTIFY` cut it.
- **Cost:** none.
- **Test:** `tests/faults/fixed/listen_on_long_name_hears_nothing.py`.
