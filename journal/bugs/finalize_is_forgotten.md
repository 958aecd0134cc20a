# A power cut just after `finalize` let older programs start

- **Found by** a model that tested upgrades.
- **Showed.** Five of eight nodes went on running the older program.
- **Cause.** A node's own copy of the map turns that program away, and it was saved up to 200 ms after the command had returned. In that time three old voters could also undo any other command unnoticed.
- **Fix.** `finalize` returns once every node that is up has saved the map, and other commands once six have.
- **Cost.** A sync for each command.
- **Test.** `no_node_forgets_finalize_in_a_power_cut_right_after_it` in `crates/control/tests/plane/releases.rs`.
