# nextval_draws_from_namesake

**Found by** a model that tested clients and connectors.

**How it showed.** `nextval('S')` drew from `"S"` if the statement had just used that.

**Cause.** The argument's text was compared with the name.

**Fix.** It is read as a name first.

**Test.** `tests/stories/sequence_steps.story`.
