# unknown_outcome_behind_truncate

**Found by** a model that tested client histories under faults.

**How it showed.** A lone write that waited in line behind `TRUNCATE` and another transaction failed with 40003, though nothing was saved.

**Cause.** An owner sent the same refusal for a request that never ran and for one that it dropped while saving. With the old storage gone there was no successor to ask.

**Fix.** A request that did nothing is refused as `Unserved`, and a write is in doubt only if some copy of it was not. That doubt is carried through splits. When a table goes, the gateway gives its owner a second to answer.

**Cost.** A new refusal in the protocol between nodes.

**Test.** `a_write_that_never_ran_is_not_in_doubt_when_its_table_goes`, and `a_write_that_was_being_saved_is_in_doubt_when_its_table_goes` for the other side.
