# A client's bytes passed for a frame of a later format

- **Found by** a model that tested storage.
- **How it showed.** After `bytea` values that imitate a frame header, nodes refused to start: "the journal has format 2".
- **Cause.** The version was heeded at every block, before the salt. Also, if every file's first frame was damaged, an imitation could supply the salt.
- **Fix.** The salt is found first, from the files' first blocks, and a block without it is not looked at further. A version counts only there, or with the true salt. Journals that hold such bytes open.
- **Cost.** None.
- **Test.** `a_clients_bytes_pass_for_no_frame_of_any_version` in `crates/shard/src/scan/tests.rs`.
