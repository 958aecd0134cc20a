# A default of `FALSE` read as no default

- **Showed:** Rails writes `DEFAULT FALSE`, and knows only `false` when it reads that back. New records had `nil`, with no error.
- **Cause:** the catalogs gave a default's text as it was written. Clients match it against PostgreSQL's spellings.
- **Fix:** `reflect/src/defaults.rs` parses the stored text and spells it as PostgreSQL does, whenever a catalog is read. So old
  definitions read right too. That covers every kind of constant: `0x10`, `1e3`, `-1`, `'yes'`, `E'..'`, `'PT1H'`, `Now ( )`. An operator
  gets its brackets, without which Rails takes `'a'::text || 'b'::text` for a constant.
- **Test:** `tests/clients/test_differential_catalogs.py`.
