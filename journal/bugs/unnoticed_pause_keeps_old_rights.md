# A node whose clocks both miss a pause serves by old rights

- **Found by** a model that read the code, and shown with libfaketime.
- **Showed:** a node was frozen with its clocks and cut off, and a `REVOKE` returned. A read, a write and a query that reached it as it woke all succeeded.
  If any path to it stays open, it hears of the change first.
- **Cause:** trust in the catalog ends by the node's own clocks. It lasts until the next check, which is a second away at most, or for what is left of its 3 s.
- **Fix:** none yet. These were only argued:
  - Ending trust by the cluster's clock too. That moves only with the first answer, and by then a one-row write is saved.
  - Having owners refuse a node until it has heard of the change. A request is sent again, and by then the node has.
  - What would work: each request carries the cluster's time at which its statement's trust ends, and owners refuse a statement that begins later. That changes every request of the main job.
- **Test:** `tests/faults/open/unnoticed_pause_keeps_old_rights.py`.
