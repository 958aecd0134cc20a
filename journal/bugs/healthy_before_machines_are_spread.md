# `status` was healthy while one machine had three shards

- **Found by** a model that tested placement.
- **Showed.** Nine nodes ran on three machines. Segments that were written while one was down had three shards on each of the others. When it returned, `status` exited with 0 at once, and the loss of another machine destroyed rows.
- **Cause.** Only zones made a problem of what had yet to be spread. The note on machines also judged by groups, and not by the logs themselves.
- **Fix.** Logs, segments and voters are a problem while they would bear the loss of fewer machines than the nodes that are up allow. That counts two machines too, and machines within zones.
- **Cost.** Health comes later after a machine returns or is added, and not at all while the only machine to spread to has full disks.
- **Test.** `tests/faults/fixed/healthy_before_machines_are_spread.py`, and two in `crates/control/tests/plane/zones.rs`.
