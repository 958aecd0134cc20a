# `follow` tried for ever against a cluster of a later release

- **Found by** a model that read the code and the manual.
- **Showed:** by reading. After `finalize`, each round of an older command fails with `0A000`, and it never exits for its service to start the new program.
- **Cause:** only a stop and a refused password ended it.
- **Fix:** so does that error. The command of 0.4.0 cannot be mended, so restart it before `finalize`.
- **Cost:** none.
- **Test:** none: it needs a release two versions ahead.
