# A node whose clocks both missed a pause served by old rights

- **Found by** a model that read the code, and shown with libfaketime.
- **Showed:** a node was frozen with its clocks, and a `REVOKE` returned. Reads, writes and acquires that reached it as it woke all succeeded.
  No link needs to be cut, if the pause began over 3 s before the change.
- **Cause:** trust in the catalog ended by the node's own clocks.
- **Fix:** trust also ends by the cluster's time. That moves only with the first answer, so a statement that relies on trust holds a warrant (`types/src/warrant.rs`) until an owner has served it.
  An owner turns a warranted request away if its time is from before the last change of the catalog. A warranted request is never sent twice, nor after its trust has ended, unless a check
  of the catalog that began after the statement shows that no change of rights was missed. A login always checks first, and so does a query for the engine that has asked no owner for its snapshot.
- **Not done:** refusing every request whose time is old. Overload and long links would then cause more load. A new field was not needed either: a wait of zero marks the request, and 0.4.0 ignores that.
- **What remains:** an owner that stays in the cluster, yet hears nothing of the change for 3 s, does not refuse. Nor does one that runs 0.4.0.
- **Cost:** each request reads a task-local value, and each statement the cluster's clock. For roles other than `leasegrid`: a statement copies one shared pointer; one whose first request must be sent again waits for the
  catalog; and a change of the catalog sends back the first requests that are on their way. A leap of the clocks can end trust early.
- **Test:** `tests/faults/fixed/unnoticed_pause_keeps_old_rights.py`, and `unnoticed_pause_keeps_old_rights_at_owner.py`, which fails without the owner's part.
