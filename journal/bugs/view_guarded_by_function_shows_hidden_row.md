# A view that a function guarded showed a hidden row in an error

- **Found by** a model that tested rights and limits.
- **Showed:** a reader's `value::int > 10` failed on another tenant's value, and printed it.
- **Cause:** a call that is not inlined runs last, and such a view got no fence to keep failing conditions above it.
- **Fix:** a condition that calls a function gives its view a fence.
- **Cost:** the reader's conditions that may fail are tested twice. The first copy only spares work.
- **Test:** `view_guarded_by_function_shows_hidden_row.py`.
