# Added defaults took each owner past its memory

- **Found by** a model that tested limits and rights.
- **Showed:** sixteen long defaults on a table of under 1 MB took gigabytes at the next flush.
- **Cause:** a flush sized its steps by stored bytes, which leave the defaults out.
- **Fix:** a flush goes through `Layer` too, as in [added_default_kills_owners](added_default_kills_owners.md).
- **Cost:** not measured.
- **Test:** `tests/faults/fixed/default_kills_owners.py`.
