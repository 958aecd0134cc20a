# `COPY` suggested the `NULL` option for any word

- **Found by** a model that tested earlier changes.
- **Showed:** a word such as `two` in a column of numbers came with advice that would have loaded it as NULL.
- **Cause:** any field without a digit counted as a missing value.
- **Fix:** only the usual spellings of one do.
- **Test:** `crates/copy/tests/formats.rs`.
