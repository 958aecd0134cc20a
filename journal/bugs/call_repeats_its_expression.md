# A call computed its expression again

- **Found by** a model that tested clients and connectors.
- **Showed:** with `random()` choosing between two sequences, an INSERT saved one's value as the other's. An acquire under a test of the clock took the lease and answered NULL.
- **Cause:** an expression is tried again after each call that acts, and only those calls' answers were kept.
- **Fix:** the answers of volatile functions and of settings are kept too.
- **Test:** `tests/faults/fixed/call_repeats_its_expression.py`.
