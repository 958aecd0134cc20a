# write_behind_alter_fails_0a000

**Found by** a model that tested clients and connectors.

**How it showed.** A one-off statement with parameters failed with 0A000 if it queued behind ADD COLUMN and returned `*`.

**Cause.** It was held to the columns of its Parse, though the client had not been told them yet.

**Fix.** While its description is still in the buffer, that is written anew (`connection/untold.rs`).

**Test.** `tests/faults/fixed/write_behind_alter_fails_0a000.py`.
