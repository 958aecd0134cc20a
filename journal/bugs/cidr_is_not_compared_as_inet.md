# What was compared with a `cidr` had to be one

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** `22P02` for `network = '10.0.0.1/8'`.
- **Cause:** an untyped operand took the other's type, but PostgreSQL has these operators only for `inet`.
- **Fix:** it becomes an `inet`, and keys serve that comparison. A literal that spells a network stays a `cidr`, since a view of 0.4.0 may hold `'10.1'`, which is no `inet`.
- **Cost:** such a parameter must be spelt as an `inet`.
- **Test:** `tests/clients/test_differential_conversions.py`.
