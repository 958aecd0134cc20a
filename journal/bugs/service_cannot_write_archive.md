# Nodes under systemd could not write an archive

- **Found by** a model that read the code and the manual.
- **Showed:** by reading only: `ProtectSystem=strict` makes all but the state directory read-only.
- **Cause:** the unit had no `ReadWritePaths`.
- **Fix:** it allows `/mnt`, and the manual says what to add for another place.
- **Cost:** none.
- **Test:** none, since that needs a running systemd.
