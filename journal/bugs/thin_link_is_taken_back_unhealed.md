# A link that was short of bytes was taken back unhealed

- **Found by** a model that tested weak links.
- **Showed.** A node whose link stayed at 1 Mbit/s was set aside, and got its tablets back after about 17 s. Writes then stalled again.
- **Cause.** Its [trial](../slow-links.md#taking-it-back) sent more packets than the link had choked at, but they were tiny.
- **Fix.** The node remembers the bytes too, for each way that had a queue, and pads the pings and their answers to a quarter more. That stays under what a peer's link has carried, so a healed link can pass.
  Half as much again, as for packets, could be more than a sound link carries.
  A trial also skipped the ticks that it was late for, and so passed on a busy host. It now makes up for them.
- **Cost.** A node that stalls for over 25 ms fails that trial. A trial sends up to 32 MiB a second for half a second, every 2 s. Before `finalize` it is not padded.
- **Test.** `a_link_that_is_short_of_bytes_stays_aside_until_it_heals`, and `tests/faults/long/thin_link_is_taken_back_unhealed.py`.
