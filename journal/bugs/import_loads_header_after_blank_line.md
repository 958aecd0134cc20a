# `import` loaded a header that followed a blank line

- **Found by** a model that tested `import`.
- **Showed:** the header was saved as a row, and the command succeeded.
- **Cause:** `COPY` took the blank line for the header, which the CSV library had skipped.
- **Fix:** blank lines before the header are moved behind it, so that lines keep their numbers.
- **Cost:** None.
- **Test:** `tests/faults/fixed/import_loads_header_after_blank_line.py`.
