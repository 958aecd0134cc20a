# `FOREACH` kept only a row's first field

- **Found by** a model that tested functions and triggers.
- **Showed:** a `text` variable got `1` for `(1,bolt)`.
- **Cause:** an element was spread over its targets as a query's row is.
- **Fix:** a lone target takes the whole element.
- **Cost:** None.
- **Test:** `tests/faults/fixed/foreach_keeps_only_first_field.py`.
