# numeric_constants_shared

**Found by** a model that tested queries.

**How it showed.** `sum(coalesce(n, 0.0))` and `sum(coalesce(n, 0.00))` gave the same text.

**Cause.** `==` of numerics ignored the scale, so the two calls were shared. Likewise for 0 and -0.

**Fix.** `==` compares digits and scale, and floats' bits.

**Test.** `tests/sql/literals.slt`.
