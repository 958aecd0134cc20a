# `status` was healthy with a dead voter

- **Found by** a model that tested storage.
- **How it showed.** A voter was lost, and its only chosen successor had a full disk. `status` was healthy, and two more
  losses took the map.
- **Cause.** Health did not count voters, and the leader tried the same successor for ever.
- **Fix.** A voter that does not answer, or has not saved the log, is a problem. A node that saves nothing for 5 s is
  passed over, or replaced if it votes. A new voter must have saved the whole log.
- **Cost.** `status` is unhealthy for the 5 s before a dead voter is replaced, and for as long as no node can replace
  it.
- **Test.** `a_dead_voter_is_a_problem_…` and `a_voter_whose_disk_hangs_…` in `crates/control/tests/plane/voters.rs`.
