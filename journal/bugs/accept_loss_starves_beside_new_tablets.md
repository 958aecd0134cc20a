# `accept-loss` waited for ever newer tablets

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** It failed with "some tablets do not answer" while tables were being made.
- **Cause.** It read the map anew after each pause, and waited for every tablet there.
- **Fix.** It waits for the tablets of its first map, and for the heirs of those that had not answered.
- **Test.** `tests/faults/fixed/accept_loss_starves_beside_new_tablets.py`.
