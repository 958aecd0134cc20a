# power_wedges_node

**Found by** a model that tested limits and rights.

**How it showed.** Four `SELECT 1e-1000 ^ -100000` took all of a node's threads for heavy statements, past any timeout.

**Cause.** The exact power was bounded by its digits but not by its scale, so a power of ten with 100 million digits was built.

**Fix.** The result's magnitude is estimated first: too large is 22003, and too small is zero. The logarithm of a tiny number shifts its zeros out first.

**Test.** The last part of `tests/sql/arithmetic.slt`.
