# Three disks that return together

Three of eight nodes start without their volumes, and run on empty directories for 40 s. The operator then mounts all three at once. Some tablets
stay stopped, though no client wrote meanwhile. A model that tested the core found it: `tests/faults/open/three_returned_disks_stop_other_tablets.py`.

## Why it is three losses

A wiped node must serve again, so the cluster saves new logs and segments on those directories. Mounting the volumes takes three directories that are in
use away at once, and four of six shards are needed. What follows is what guarantee 1 says: those tablets stop, `status` names the nodes, and none answers wrongly.

Two runs on real processes show that no data is destroyed. Each ended healthy, with all 80,000 rows:

- Only one volume comes back.
- All three do, and five tablets stop. One node then gets the directory that it had meanwhile, which a mount only hides.

## What would prevent it, argued only

- **Two shards at most on such nodes.** The map would have to list every node that has joined empty, until no tablet asks for its old disk. Logs, their spares,
  segments and repairs would all heed that list. It needs four other nodes for each write, so with six nodes, or four missing volumes of seven, it could only refuse
  all writes. That would also stop `accept-loss`, which needs those very nodes.
- **No moves while a disk is asked for.** The script would pass, since its logs change only by moves. But any flush still places three shards there.
- **Refusing the returned disk.** Its node cannot know of the other two before it has started, and by then the directory is hidden.
