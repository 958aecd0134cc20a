# Two deaths during a removal stopped writes

- **Found by** a model that tested the operator's tools.
- **How it showed.** One of eight nodes was being removed and two others died. Six were up, and no tablet could flush.
- **Cause.** A leaving node took no shard, since the proof that nothing depends on it assumes so.
- **Fix.** While fewer than six others are up it takes shards, its removal waits, and `status` says so. The map gives it
  a new entry, which voids the proof.
- **Cost.** The removal starts its proof again afterwards.
- **Test.** `a_store_that_is_being_removed_takes_shards_only_to_make_six` in `crates/rows/tests/rows/faults.rs`;
  `a_removal_is_proved_afresh_…` and `even_a_short_spell_…` in `crates/control/tests/plane/removal.rs`.
