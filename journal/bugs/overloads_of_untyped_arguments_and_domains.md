# Calls with untyped arguments or domains found another overload, or none

- **Found by** a model that tested functions.
- **Showed:** `h(1, NULL)` chose `h(int, timestamptz)` over `h(int, int)`. Beside `f(int)`, an overload on a domain made every call ambiguous.
- **Cause:** a preferred type won even among types of different categories, and PostgreSQL's last rule was missing. Expressions carry no domain.
- **Fix:** preferred types count only within one category. Then the untyped arguments are tried with the others' type. A literal, a cast, arithmetic and a table's column
  tell their domain, which decides between overloads that are otherwise alike.
- **Cost:** a call that PostgreSQL finds ambiguous now fails, except in a definition. Other arguments, such as variables, stay ambiguous between a domain and its base.
- **Test:** `overloads` in `tests/clients/test_stored_calls.py`.
