# A panic in a one-row update would have ended its owner

- **Found by** a model that read the code.
- **Showed.** No SQL is known to cause it. A plan with a missing argument does.
- **Cause.** Owners compute such updates on the core thread, where a panic aborts the node. The gateway would then have sent it to each successor.
- **Fix.** The computation changes nothing, so its panic is caught, and fails the statement.
- **Cost.** A thread-local flag for each one-row update.
- **Test.** `an_expression_that_panics_fails_only_its_statement` in `crates/tablet/tests/owner/nonsense.rs`.
