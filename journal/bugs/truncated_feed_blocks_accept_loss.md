# A truncated table's feed blocked accept-loss

- **Found by** a model that tested the operator's tools.
- **Showed:** every run listed the replaced storage again.
- **Cause:** the command counted on a change of the catalog to sweep it up, which spares what a feed or archive may read.
- **Fix:** it drops such storage itself, under the lease on definitions. So it no longer makes a view, which a database's settings could steer.
- **Cost:** none.
- **Test:** `tests/faults/fixed/truncated_feed_blocks_accept_loss.py`.
