# A load's commit never ends after it has lost a lease

- **Showed:** in 21 of 19,650 simulator seeds a client or a node's removal still waited 40 s after the last fault. Runs of 60 seeds had missed it.
- **Cause:** in 19, a load had lost a key's lease with its owner, and a second load had taken it. The first saw the key taken, believed that it held it, asked for nothing, and looked again for ever.
  It held the table's gate, for which the second waited, and kept its stores in the cluster. It stood in no line, so no deadlock was found.
  In two, stores had swept a load's files after an owner's clock leapt. It tried to rebuild them for 30 s, again holding the gate.
- **Fix:** a load fails with `40001`, and starts its commit again if it can, when another holds what it thinks is its own. It fails at once when stores answer that too many shards are gone.
- **Wrong guesses:** a lost wake-up at the owner, and that the owner counted waiters as holders.
- **Tests:** `crates/tablet/tests/owner/loads.rs`.
