# A shared lease's token could pass the margin of `accept-loss`

- **Found by** a model that read the code and the manual.
- **Showed:** no node could save its time during a leap of a month. A shared lease was granted, and the logs were lost. Tokens went on a month lower.
- **Cause:** the tablet's ceiling was in the lost log, and five minutes stood in for it.
- **Fix:** the map has a ceiling for all tablets, which the leader keeps 25 to 30 minutes ahead. A long leap raises it first, on six disks. No gateway shows a token above it, and `accept-loss` goes on from it.
- **Considered:** a fence for shared grants, which fails once all six stores are gone. And a ceiling that is raised on demand, which would put the leader on the path of an idle cluster's first acquire.
- **Cost:** one change to the map every five minutes, and one more atomic load for an acquire. After 25 to 30 minutes with no leader, `lease_acquire` fails with `58000`; transactions go on. Each `accept-loss` of a log skips up to 30 minutes of tokens. It needs `finalize`.
- **Test:** `tests/faults/fixed/shared_token_falls_after_accept_loss.py`.
