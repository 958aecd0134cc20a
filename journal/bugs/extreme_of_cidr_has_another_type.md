# min and max of a cidr had the wrong type

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** they gave `10.0.0.1/32` for `10.0.0.1`.
- **Cause:** an extreme had its argument's type, and PostgreSQL has them only for `inet`.
- **Fix:** the argument is cast.
- **Cost:** none.
- **Test:** `tests/faults/fixed/extreme_of_cidr_has_another_type.py`.
