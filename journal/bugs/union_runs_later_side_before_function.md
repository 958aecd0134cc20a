# A union's later side ran before the earlier side's function

- **Found by** a model that tested [the order of calls](../call-order.md). No release had it.
- **How it showed.** `SELECT enter('new') UNION ALL SELECT current_setting(..)` gave the old setting.
- **Cause.** Only volatile functions were lifted above the union, so the other sides' calls stayed beneath it and came first.
- **Fix.** Nothing is lifted if what a later side would leave beneath could tell.
- **Cost.** Such a union's calls are made ahead, side by side in their order.
- **Test.** `tests/faults/fixed/union_runs_later_side_before_function.py`.
