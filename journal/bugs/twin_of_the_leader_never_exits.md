# A twin of the leader never exited

- **Found by** a model that tested variants of earlier fixes.
- **Showed.** A node was started with the leader's id. Both ran on and took each other's connections, and `status` came and went.
- **Cause.** Only the leader said that an id is taken, and what the twin sent to that id came back to itself.
- **Fix.** A node that has not yet joined asks its contacts every second whether they get beats from a leader with its id. After 15 such answers,
  each while it did not lead itself, it exits. A restarted leader's last run sends no beats, so it is not mistaken for a twin.
- **Cost.** A message a second to each contact, while a join takes longer than that.
- **Test.** `tests/faults/fixed/twin_of_the_leader_never_exits.py`.
