# Planning a call of a long function stalled other sessions

- **Found by** a model that tested rights and limits.
- **Showed:** a short query held the serving thread for 6 s, and eight holders lost their leases.
- **Cause:** each call compiled the whole body, and only the statement's own length decided where it was planned.
- **Fix:** a statement is planned on the serving thread only while the bodies, defaults, checks, indexes and triggers that it reaches are within 4 KiB
  together. It compiles each body once, and stops inlining after 4 MiB.
- **Cost:** a change of thread when such a statement is planned, but not when its cached plan runs.
- **Test:** `long_function_stalls_other_sessions.py`.
