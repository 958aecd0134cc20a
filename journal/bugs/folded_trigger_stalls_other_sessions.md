# A slow folded trigger stalled other sessions

- **Found by** a model that tested rights and limits.
- **Showed:** one insert held the serving thread for 9 s, and eight holders lost their leases.
- **Cause:** a trigger's assignments counted for no estimate of effort.
- **Fix:** binding notes whether a write's conditions and assignments together may be slow, and the write then leaves the thread before its first
  trigger.
- **Cost:** none for a trigger such as `updated_at`.
- **Test:** `folded_trigger_stalls_other_sessions.py`.
