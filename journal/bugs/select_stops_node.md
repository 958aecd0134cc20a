# select_stops_node

**Found by** a model that tested limits and rights.

**How it showed.** A prepared `SELECT` with slow `LIKE`s, or with a slow call in the value of a key, kept a node's core thread. The node answered nobody, and was taken for dead.

**Cause.** Only listed calls moved a session off that thread, and the search for them left out keys and rechecks.

**Fix.** A statement stays on that thread only if all its steps are known to be simple, they are few, and its parameters are small. Keys, rechecks and the arguments of `EXECUTE` count too.

**Cost.** More statements change threads, such as those with `LIKE` or JSON.

**Test.** `a_slow_statement_can_be_stopped_and_its_node_serves_others` and `only_simple_steps_may_run_on_a_shared_thread`.
