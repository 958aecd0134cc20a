# A second process sealed for a store that still ran

- **Found by** a model that tested takeovers.
- **Showed.** Three of eight nodes were cut off, and one of their ids was started elsewhere with an empty disk. Successors granted leases, while the deposed owners renewed theirs and served old rows.
  A copy of the disk did the same, on 9 tablets of 9.
- **Cause.** Recovery took any run's answer for a seal. That rests on a restart having ended the earlier run, and here it gave the old owner its third confirmation.
- **Fix,** in two parts.
  1. An empty store counts as unsealed, as long as any store is silent. This needs no clock, and holds against an owner of 0.4.0.
  2. An owner also needs *backing*: five stores have found its log unsealed within 0.6 s. A successor whose quorum has any answer of another run waits 0.75 s.
- **Why a clock.** "Two are dead and a third has restarted" must recover, and looks exactly like "three are cut off, and one was copied". These did not work:

  | Option | Why not |
  |---|---|
  | Count only the named runs | After a power cut there are none |
  | Tell a copy by its address, or its directory's inode | A cloned volume behind the same host name has both, and a disk that has moved has neither |
  | Have five stores confirm every request | No clock, but twice the messages for each read and renewal, which would wait for the fifth fastest store |

- **Cost.** An owner that has not heard from five stores for 0.3 s asks them all. So the first read of an idle tablet waits for five answers, and an owner with four stores answers nothing.
  A takeover after three restarts or losses, and so a cold start, takes 0.75 s more. A wiped store and two that are away stop a takeover until one returns or `accept-loss` writes them off, even if they were spares.
- **What remains.** Backing allows for two twins in a group. It needs an owner of this release, whose monotonic clock does not stand still.
- **Test.** `replaced_store_lets_deposed_owner_answer.py` and `copied_store_lets_deposed_owner_answer.py` in `tests/faults/fixed`. `crates/log/tests/twins.rs` has every mix of up to two twins,
  and `lg-sim run --log-alone` has them amid churn. `old_disks.rs` had demanded a takeover with a wiped spare and two stores away, which is this bug's very case.
