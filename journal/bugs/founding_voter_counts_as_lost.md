# Two lost disks needed an operator just after the founding

- **Found by** the simulator, in seed 1405.
- **Showed.** Voters 1 and 5 were wiped within seconds of the founding, and the cold start waited for `accept-loss`.
- **Cause.** The first voters were named before they had a log, and three were enough to found the cluster. Voter 3 had yet to save
  anything, which a cold start cannot tell from a third lost disk. Later voters are learners until they have the log.
- **Fix.** The first leader commits nothing of its own until all five have saved the log. It does not call itself the leader meanwhile, so
  the others get their floors by polling. A voter that an operator has given up is not awaited.
- **Cost.** A founding takes up to one more poll, of 100 ms, and waits for a voter that cannot write. Only the leader's log says for which.
- **Test.** `tests/faults/fixed/founding_voter_counts_as_lost.py`.
