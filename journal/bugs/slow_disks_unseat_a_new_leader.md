# On slow disks a new leader was often unseated

- **Found by** `slow_disks_neither_unseat_a_leader_nor_prevent_an_election`, once more files were synced and its random times fell differently.
- **Showed.** With syncs of up to 600 ms, about half of all seeds elected a leader twice, and two of 14 took over 8 s for a takeover.
- **Cause.** Voters took 400 ms of silence for a dead leader however slow their disks were. A leader's first word also ended the time that they allow for an election's writes.
- **Fix.** They add their own slow write, up to 1 s, and keep that allowance.
- **Cost.** A silent leader is replaced one sync later.
- **Test.** That one.
