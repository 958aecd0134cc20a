# Renewals on thin links

This took two steps. After the first, and [a correction](jitter_passes_for_a_thin_link.md) to it, two runs in three still missed the limit.

- **Found by** a model that looked into `renewals_past_the_peak`.
- **Showed:** on links of 500 kbit/s, one insert of 100 kB gave renewals a p99 of 1.3 s. The control had 37 ms.
- **Cause:** the budget's constants assumed a faster link. It started at 32 KiB, which is half a second there, never fell under 8,400 bytes or 400 kbit/s, and let writes of
  up to 16 KiB pass outside it. The writers' reserve was left as it is: it holds 30 ms of traffic that the link is known to carry.
- **Fix:** the limit starts at two packets, and a queue of over 20 ms takes it down to one. While it is under six, shares are one packet, and messages over 1 KiB are paced.
  A queue that remains at one packet is taken for another program's, or for a longer path, and the limit then returns to six.
- **Result:** a p99 of 97 to 196 ms in nine runs, and **266 in one**, five at a time at a load average of about 70.
- **Cost:** a node's first bulk takes about four more rounds, and until then its writes of over 1 KiB wait a round trip for a grant. Behind another program's deep queue, bulk
  keeps 100 kbit/s instead of 400.
- **Test:** `tests/faults/long/renewals_on_thin_links.py`, and `a_thin_link_keeps_no_long_queue_of_its_own` in `mux/src/limit.rs`.

Without the allowance for a foreign queue, five single runs had 103 to 135 ms. But allowing it only on a link that has been
seen to be fast gave 80 to 132 ms in eight runs, and 248 and 341 in two, at a load average of about 120. That change was dropped.

## The second step

A failing run had 650 renewals where 170 were due, so the insert had taken 40 s. The nodes' logs and a packet capture showed why. Beats, renewals and their acknowledgements take 25 of the link's 62 kB a second,
so one record takes 4 s to save. Its owner was evicted as stalled, four times over, and each successor began with a burst. Each row adds to the one before, at a load average of 50 to 140.

| Change | Runs | Renewal p99, ms |
|---|--:|--:|
| None | 2 | 225, 289 |
| An owner allows for the time that its link needs for a record. A thin link writes bytes off after 150 ms, since one packet takes over 20 | 9 | 140 to 178, and **202, 234** |
| Behind what may be a foreign queue, the limit grows by half a packet a round, instead of doubling | 18 | 104 to 195 |
| **That queue is doubted half as often**, or bulk would keep only 55% of its floor behind a real one | 9 | 110 to 181 |

No owner was evicted in those 36 runs. The margin is thin: in about half of them, one renewal took 200 to 400 ms as the owner began to send.

A link that becomes thin after the limit has grown still has one long queue. Many writes of under 1 KiB at once are bounded only by admission.
