# A load went on mending segments that were gone

- **Found by** the simulator, in two seeds of 40,000: 2441 and 20195 on 2e0bca88, where monotonic clocks leap.
- **Showed:** a load's commit had not ended after 42 s, and another load waited behind it.
- **Cause:** a debugger found it repeating a repair, which failed because fewer than four shards were left. It had asked the stores only once whether too many were gone.
  Its 16 tries take over 30 s. Probably a leap had ended the load's term, so that stores were deleting its shards just then, or were silent.
- **Fix:** it asks again after each failed try, and fails with `40001` once no wait would help. So do the checks of its keys and the reads of its rows:
  with only the repair mended, seed 2441 passed, but its load still waited 35 s. It now waits 7.
- **Cost:** one more round of small messages for each failed try.
- **Test:** `owner loads::a_load_whose_segments_are_gone_fails_at_once`. Both seeds pass. The bug was not shown on real processes.
