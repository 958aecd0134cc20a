# Past the cap on nodes set aside, a hung disk stayed `up`

- **Found by** a model that read the manual against its promises.
- **Showed.** The third of nine nodes whose disks hung kept its tablets, and its place in every group.
- **Cause.** The cap, which keeps enough nodes to carry the load, counted hung disks like slow ones.
- **Fix.** A hung disk is set aside whenever six that work are left.
- **What remains.** A node whose main thread alone is starved looks like a busy one, and [stays](../slow-nodes.md).
- **Cost.** None.
- **Test.** `a_hung_disk_is_set_aside_however_many_others_are` in `crates/control/tests/plane/slowness.rs`.
