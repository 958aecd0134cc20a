# Commands misread a cluster of an earlier release

- **Found by** a model that tested the operator's tools.
- **How it showed.** With the new program installed and the nodes still on 0.1.0, `remove` reported success while shards
  were only on that disk, and `backup` wrote a backup that nothing could restore.
- **Cause.** No command asked which release it was talking to.
- **Fix.** Over SQL, commands compare `version()`. Over HTTP they name their release, and a node refuses another.
  Nodes before 0.3.0 lack a node's certificate, and are asked nothing, so scripts get their status from the old program. `up` starts no node beside them.
  `restore` respells 0.1.0's definitions in a backup that calls them version 2.
- **Cost.** The backup before an upgrade must be taken with the old program.
- **Test.** `tests/clients/test_commands.py`, with stand-ins for the old nodes, since CI has no old build; and the
  archive `called-version-2` in `tests/clients/test_restore.py`. The first script was run by hand against 0.1.0.
