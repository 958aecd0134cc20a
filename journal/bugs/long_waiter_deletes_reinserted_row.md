# A long waiter deleted a row that was deleted and inserted again

- **Found by** a model that tested waits against PostgreSQL.
- **How it showed.** A `DELETE` waited 25 s for one row. Another of its rows was deleted and inserted again meanwhile, and it removed the new one by the old one's condition.
- **Cause.** The owner trusted its memtables for every delete since it had opened, though it drops those after a flush.
- **Fix.** What an owner cannot rule out has happened. Memtables answer only for the time since the last version that they have forgotten. Before that the list of recent deletes answers, and where that too has forgotten, any key may have been replaced.
- **Cost.** A waiter starts again needlessly if its row was updated, and its tablet has both dropped a memtable and deleted over 512 keys since its snapshot. A cursor then fails with `40001`. Busy queues are spared, since their memtables still tell.
- **Test.** `tests/faults/fixed/long_waiter_deletes_reinserted_row.py`.
