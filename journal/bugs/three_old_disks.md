# Three old disks hid a tablet's last write

- **Found by** a model that tested the known bugs.
- **Showed.** Three of a tablet's stores came back on older copies of their disks. The last write was gone, and `status` was healthy.
- **Cause.** Stores learnt that a record was saved only after its client had. Until then, three sound stores hold exactly what they would if
  the write had reached only them, and three old disks what they would if it had not reached them.
- **Tried.** A log that fell quiet told its stores within 200 ms, which left that window. No rule for recovery can close it: to stop in both
  cases would have ordinary power cuts end in `accept-loss`.
- **Fix.** The owner acts on a record only once six stores durably know that it is saved. Recovery then names the loss, with up to five old disks.
- **Cost.** A second round of syncs for every commit, which takes a lone update from 1.1 to 1.8 ms ([release-figures](../release-figures.md#030-against-020) has the main job). On a busy tablet the next append carries the news.
  Clients that wait for each answer now send fewer requests, so a node sheds tablets from 350 a second, where it was 500.
  The records that open a log are exempt: with two rounds, splits fell behind a sudden load. The journal's format is now 2.
- **Four could still hide it,** in 2 of the 70 sets of four, with all eight nodes up. Recovery decided on the first six answers, and the two stores that knew could be the slowest.
  It now waits for every store that is up whenever six are silent, lost or restarted (`no_five_old_disks_hide_a_write_while_all_nodes_are_up`). An ordinary takeover has one such store, and waits for no more than before.
- **The map.** Three voters that are rolled back undo a change that no other node has saved. So a new log, and [an operator's command](finalize_is_forgotten.md), wait for six copies.
- **What remains.** Four old disks and two silent stores can be all six that had a write. The other two then hold what they would after a power cut with two dead nodes and no such write, where recovery must finish. So no rule can notice it.
- **Tests.** `three_old_disks_are_noticed_after_a_single_write` in `crates/log/tests/faults.rs`, and `tests/faults/long/three_old_disks.py`.
