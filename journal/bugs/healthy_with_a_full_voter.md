# A voter with a full disk stayed a voter, and `status` was healthy

- **Found by** a model that tested the operator's tools.
- **Showed.** One voter's disk was full. Two others died, and no takeover could commit, though nine of twelve nodes were up and had room.
- **Cause.** A voter was replaced only after it had failed to save a change of the map, and a quiet cluster has none.
- **Fix.** The leader asks voters and candidates every second whether their disks are full. A node knows from its store, and a voter also by writing
  a block every 5 s. A full voter is replaced, and is a problem in `status` until then.
- **Cost.** Five small calls a second.
- **Tests.** `a_voter_whose_disk_is_full_is_replaced_though_the_map_is_quiet` in `crates/control/tests/plane/voters.rs`, and `tests/faults/long/healthy_with_a_full_voter.py`.
