# A stopping node said that the user had cancelled

- **Found by** a model that tested upgrades.
- **Showed:** `57014` in place of `57P01`, about once in 200.
- **Cause:** ending a session cancels its work, and a check of that flag could come first.
- **Fix:** a failure with `57014` asks whether the session was told to end.
- **Cost:** None.
- **Test:** `tests/faults/long/stopping_node_says_user_cancelled.py`. In CI, `tests/promises` refuses that error.
