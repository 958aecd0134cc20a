# import_merges_rows_at_bare_quotes

**Found by** a model that tested imports.

**Showed.** All lines between `5" pipe` and `6" pipe` became one value.

**Cause.** `COPY` lets a quote open in the middle of a field, as in PostgreSQL. Writers of CSV and TSV mean it as data.

**Fix.** `import` puts such a field in quotes as it sends it. It refuses text after a closing quote, which a quote that was left open also comes to. `COPY` is unchanged.

**Cost.** The command looks at every byte of a CSV file.

**Test.** `tests/faults/fixed/import_merges_rows_at_bare_quotes.py`. Its kin are in `tests/clients/test_import.py`.
