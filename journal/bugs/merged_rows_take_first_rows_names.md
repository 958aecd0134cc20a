# Merged rows took the first one's names

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** after `UNION ALL` of two whole rows, `to_json` gave a phone number under the key `email`.
- **Cause:** names belong to a row's type, and not to each value.
- **Fix:** a name in which the rows differ is blanked, and JSON of such a row is refused with `0A000`. The form is rare, and never worked. The script, which expected
  PostgreSQL's answer, now also accepts the refusal.
- **Cost:** That form is refused.
- **Test:** `tests/faults/fixed/merged_rows_take_first_rows_names.py`.
