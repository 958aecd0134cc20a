# prepare_rounds_its_parameters

**Found by** a model that tested clients and connectors.

**How it showed.** `PREPARE p (numeric(10,2))` rounded an argument of 0.0825 to 0.08, and `varchar(2)` refused longer ones.

**Cause.** The declared types kept their modifiers.

**Fix.** They are dropped, as in PostgreSQL.

**Test.** `tests/sql/modifiers.slt`.
