# Tokens after `accept-loss` rested on a margin alone

- **Found by** a model that read the manual against its promises.
- **Showed.** Only in a test: a token far ahead of every surviving clock.
- **Cause.** The ceiling is lost with the log, and nothing read the fences that its other stores still had.
- **Fix.** A store that is sealed raises its clock above the tablet's fences and floor. `accept-loss` goes on above all clocks.
- **What remains.** A shared lease leaves no fence. Its token, and any whose six stores are all gone, still rests on the five minutes.
- **Cost.** None.
- **Test.** `the_stores_that_are_left_of_a_lost_log_have_clocks_above_its_tokens` in `crates/log/tests/faults.rs`.
