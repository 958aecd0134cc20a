# `feed --once` never ended beside fast writers

- **Found by** a model that read the code and the manual.
- **Showed:** it was still printing after ten pages, of a backlog of three.
- **Cause:** a page is `caught_up` only if a whole round fits in it.
- **Fix:** a page that falls short names the `latest` time of its round. The command stops once the first of those is resolved.
- **Cost:** none.
- **Test:** `tests/faults/fixed/feed_once_never_catches_up.py`.
