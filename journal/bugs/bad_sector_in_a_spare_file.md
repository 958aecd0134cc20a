# A bad sector in a spare file kept a node down

- **Found by** a model that tested storage.
- **How it showed.** Three nodes had one unreadable sector each, in a journal file that held nothing. `status` was healthy, and after a restart none of them came back.
- **Cause.** A start failed on any read error, and scrubs skipped spares.
- **Fix.** A start reads such a file block by block. The store counts as lost only if a needed frame is missing, or a newer one could lie in a bad block. Nothing more is written to the file. Scrubs read spares too, and delete bad ones. A bad sector in one of control's files makes it count as missing, which is why [voters keep a copy](bad_block_loses_a_voters_log.md).
  A disk that fails as a whole still stops the start, since that may pass, and may be true of many nodes at once.
- **Cost.** A scrub reads up to 4 MiB more.
- **Tests.** `crates/shard/src/scan/tests.rs`.
