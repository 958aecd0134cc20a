# A record's type grew until the node had no memory

- **Found by** a model that tested functions and triggers.
- **Showed:** a loop nested a record in itself, thirtyfold each round.
- **Cause:** only a type's depth was bounded.
- **Fix:** a row type has at most 50,000 fields in all, in an expression and in a variable.
- **Cost:** A larger one fails with `54001`.
- **Test:** `tests/faults/fixed/growing_record_type_takes_all_memory.py`.
