# A node whose main thread alone was starved kept its tablets

- **Found by** reading [slow nodes](../slow-nodes.md), which took it as the price of avoiding one wrong verdict.
- **Showed.** With 110 ms lost at each poll of that thread, its tablets' writes stayed slow for good.
- **Cause.** A late sample did not count while a thread that only sleeps woke on time, however long that went on.
- **Fix.** That excuses only the first three late samples in a row. So such a node is set aside after eight, and one that is starved as a whole after five.
  The wrong verdict had been for 3.5 s of lateness.
- **Cost.** A thread that waits for a lock for 8 s now loses its tablets for a while.
- **Test.** `tests/faults/fixed/starved_main_thread_keeps_its_tablets.py`, and `a_wait_of_only_one_thread_must_last_longer`.
