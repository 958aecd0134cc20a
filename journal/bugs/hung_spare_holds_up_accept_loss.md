# One hung disk held up `accept-loss` without a word

- **Found by** a model that reviewed the spare copies of the catalog.
- **Showed.** With the catalog lost and one node's reads hanging, `accept-loss` printed nothing and did not return.
- **Cause.** It waits for the copy of every live node, and such a node stays up.
- **Fix.** After 15 s it names the node, and says to stop it. It does not pass over it, since that copy may be the latest.
- **Test.** `tests/faults/long/hung_spare_holds_up_accept_loss.py`.
