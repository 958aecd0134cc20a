# A client that hung up behind a long pipeline kept its rows

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** with over 64 KiB sent ahead of a waiting statement, its transaction lasted as long as the wait.
- **Cause:** the end of the stream was noticed only by reading up to it. Asking the socket would not do either: the end may wait on the client's machine, behind bytes that have no room here.
- **Fix:** a client that is not being read is sent a `ParameterStatus` every 2 s, which repeats `integer_datetimes`. A closed socket answers with a reset, and the next write fails.
- **Cost:** such a client is noticed after about 4 s. If its machine has vanished, it takes until TCP gives up sending.
- **Test:** `tests/faults/fixed/dead_client_behind_pipeline_keeps_rows.py`.
