# A loop that exits leased the whole queue

- **Found by** a model that tested functions and triggers.
- **Showed:** a function that took the first suitable job left none for other workers.
- **Cause:** `FOR` ran its query to the end before the first round.
- **Fix:** a query that locks stays open as a portal, and gives 10 rows and then 50 at a time. It keeps its attempt, so its functions go on in the same scope.
- **Cost:** a round for each 50 rows.
- **Test:** `loop_that_exits_leases_whole_queue.py`, `loop_over_function_leases_whole_queue.py`.
