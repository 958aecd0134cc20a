# An S3 server that ignores `If-None-Match` went unnoticed

- **Found by** a model that read the code and the manual.
- **Showed:** two commands could then overwrite each other's rounds and manifests. Also, the empty object by which a console makes a folder kept an
  archive from being founded.
- **Cause:** nothing tried the condition, and any object counted as content.
- **Fix:** `backup` and `follow` try to create their landmark a second time, and refuse if that works. An object with the prefix for its name is
  ignored.
- **Cost:** two requests for each command.
- **Test:** `test_a_server_that_ignores_conditional_writes_is_refused` in `tests/clients/test_archive.py`.
