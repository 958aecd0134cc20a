# A SERIALIZABLE `FETCH` failed for a key that it never read

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** a needless `40001` inside the transaction.
- **Cause:** such a cursor counted as reading its whole tables.
- **Fix:** only a held one is checked there, since the others' own leases keep writers out.
- **Test:** `tests/faults/fixed/serializable_fetch_fails_for_key_it_never_reads.py`.
