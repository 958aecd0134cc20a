# sequence_limits_pass_its_value

**Found by** a model that tested clients and connectors.

**How it showed.** ALTER SEQUENCE accepted a MINVALUE above its value, and every insert then failed.

**Cause.** The present value was tested only with RESTART.

**Fix.** It is tested whenever a limit changes; see [sequence_increment](sequence_increment.md).

**Test.** `tests/stories/sequence_steps.story`.
