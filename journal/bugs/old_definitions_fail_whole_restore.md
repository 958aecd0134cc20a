# Definitions of 0.1.0 failed a whole restore

- **Found by** a model that tested the operator's tools.
- **How it showed.** A role named `none`, an identity column whose type had been changed, or a column of `bpchar[]` made
  `restore` fail. The role could not be dropped either.
- **Cause.** The parser refused the name wherever it stood. 0.1.0's script gave no type for an identity's sequence, and
  wrote `bpchar[]` as `character[]`.
- **Fix.** Only creating that role is refused, and not in a restore. A restored identity gets a `bigint` sequence if its
  limits need one. The column's type is respelt.
- **Cost.** None.
- **Test.** `test_what_only_the_first_release_allowed_restores` in `tests/clients/test_restore.py`, on backups that the
  old builds wrote. The first script was run by hand against 0.1.0.
