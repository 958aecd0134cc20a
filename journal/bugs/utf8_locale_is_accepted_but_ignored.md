# The locale C.UTF-8 was accepted and ignored

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `upper('émile')` was `éMILE` in such a database.
- **Cause:** it was taken for `C`, which only its order is.
- **Fix:** it fails with `0A000` as the manual says, except for `LC_COLLATE`, and databases report `C`.
- **Cost:** a dump that 0.4.0 made with `--create` needs that option taken out.
- **Test:** `tests/faults/fixed/utf8_locale_is_accepted_but_ignored.py`.
