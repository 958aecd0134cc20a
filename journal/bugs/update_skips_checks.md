# update_skips_checks

**Found by** a model that tested clients and connectors.

**How it showed.** An UPDATE saved a row whose `CHECK (closes > now())` had become false.

**Cause.** Only the checks that name a column in SET were tested, which is sound only for immutable conditions.

**Fix.** An update tests every CHECK. Updates of tables with checks compute a little more.

**Test.** `tests/sql/guards.slt`.
