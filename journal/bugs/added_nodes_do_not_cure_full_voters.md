# Three full voters ended control, though other nodes had room

- **Found by** a model that tested the operator's tools.
- **Showed.** The disks of three voters filled together. There was no leader from then on, so no node could join and no drain begin.
- **Cause.** Replacing a voter takes the votes of the old majority, and control's journal kept no room to save them in.
- **Fix.** A voter has the file system set aside 1 to 2 MiB past the end of both files. A snapshot that finds no room for new files is appended to the old ones.
  The format is the same, since `fallocate` leaves the length alone.
- **Cost.** 4 MiB on each voter's disk.
- **Tests.** `voters_whose_disks_fill_together_hand_over_to_nodes_that_are_added` in `crates/control/tests/plane/voters.rs`, and
  `tests/faults/long/added_nodes_do_not_cure_full_voters.py`.
- **What remains.** A journal that is damaged or torn must be written anew, which takes room. Some file systems, such as ZFS, set nothing aside.
