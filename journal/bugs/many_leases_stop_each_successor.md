# A tablet's 900,000 leases stopped each successor

- **Found by** a model that tested leases at their limits.
- **Showed:** after its owner was killed, each successor was silent for seconds and was taken for dead.
- **Cause:** nothing bounded a tablet's explicit leases. A successor rebuilt and checkpointed them in one step on its core thread, sent each to the
  stores as an exception from the floor, and then checkpointed them again, as the first checkpoint counted as growth.
- **Fix:** a tablet splits at 50,000 leases. Old data may have more, and shared leases of one key cannot be parted. So a large inheritance is also unpacked
  off the core thread, a floor is left where it is rather than given over 120,000 exceptions, and a sweep expires at most 16,384 holders.
  The parts of a split start from their parent's floor, or a slow split would fail the batch that is being granted.
- **Cost:** more tablets, and a pause for each split.
- **Test:** `a_tablet_with_many_leases_splits_and_they_all_keep_their_terms` in `crates/tablet/tests/owner/crowds.rs`;
  `tests/faults/long/many_leases_stop_each_successor.py`, and `old_leases_stop_each_successor.py` beside it.
