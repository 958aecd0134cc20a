# `status` was healthy just after a full node restarted

- **Found by** a model that tested the operator's tools.
- **Showed.** With three of eight disks full, loads failed, yet `status` was healthy for 5 s after one of those nodes restarted.
- **Cause.** A node slept before its first look at its free space, and assumed room until then.
- **Fix.** It looks as it starts.
- **Cost.** None.
- **Test.** `tests/faults/fixed/restarted_full_node_makes_status_healthy.py`.
