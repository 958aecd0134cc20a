# A join made no progress beside busy cores

- **Found by** a model that followed a known issue.
- **Showed:** on four cores with 16 busy processes, a join of 2 s had no answer in 150 s. For 40 s and more at a time, its threads got under a millisecond in all.
- **Cause:** a `background` thread yields at each signal of its timer. On a core that is always wanted, the timer had run out again whenever the thread came back,
  so it yielded again without doing any work. It never ended its step, and only between steps can a task move to the reserve.
- **Fix:** a thread that has not run for 500 ms ignores its next 200 signals. It stays in the idle class, so any thread that wakes still preempts it.
  The join then took 21 to 35 s, and the slowest renewal 30 ms.
- **Cost:** on such a core, a busy thread can again wait for one tick of the kernel behind a starved one, which has a share of 0.3% of its own.
- **What is left:** the floor is low. The step that a thread is in ends at the idle class's share, since leaving that class takes a privilege.
- **Test:** `tests/faults/long/join_starves_beside_busy_cores.py`, and `only_a_starved_thread_keeps_its_turns_and_only_for_a_while` in `crates/threads`.
