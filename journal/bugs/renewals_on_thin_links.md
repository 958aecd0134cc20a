# Renewals on thin links

**Partly fixed, so the script stays in `tests/faults/open`.** The figures here are from before [a correction](jitter_passes_for_a_thin_link.md), since which two runs in three have missed the limit.

- **Found by** a model that looked into `renewals_past_the_peak`.
- **Showed:** on links of 500 kbit/s, one insert of 100 kB gave renewals a p99 of 1.3 s. The control had 37 ms.
- **Cause:** the budget's constants assumed a faster link. It started at 32 KiB, which is half a second there, never fell under 8,400 bytes or 400 kbit/s, and let writes of
  up to 16 KiB pass outside it. The writers' reserve was left as it is: it holds 30 ms of traffic that the link is known to carry.
- **Fix:** the limit starts at two packets, and a queue of over 20 ms takes it down to one. While it is under six, shares are one packet, and messages over 1 KiB are paced.
  A queue that remains at one packet is taken for another program's, or for a longer path, and the limit then returns to six.
- **Result:** a p99 of 97 to 196 ms in nine runs, and **266 in one**, five at a time at a load average of about 70.
- **Cost:** a node's first bulk takes about four more rounds, and until then its writes of over 1 KiB wait a round trip for a grant. Behind another program's deep queue, bulk
  keeps 100 kbit/s instead of 400.
- **Test:** `tests/faults/open/renewals_on_thin_links.py`, and `a_thin_link_keeps_no_long_queue_of_its_own` in `mux/src/limit.rs`.

The cause of the misses is not known. Without the allowance for a foreign queue, five single runs had 103 to 135 ms. But allowing it only on a link that has been
seen to be fast gave 80 to 132 ms in eight runs, and 248 and 341 in two, at a load average of about 120. That change was dropped.

A link that becomes thin after the limit has grown still has one long queue. Many writes of under 1 KiB at once are bounded only by admission.
