# slow_syncs_stop_everything

**Found by** a model that tested the core.

**How it showed.** While three of eight disks took 1.1 s for each sync, no write, lease or query succeeded.

**Cause.** Tokens are issued under a saved ceiling, which was always set one second ahead. The clock had passed it by the time that it was saved.

**Fix.** The owner times those saves, and sets the ceiling three times that far ahead.

**Cost.** On such disks a takeover makes the cluster's clock leap further.

**Test.** `writes_and_leases_go_on_while_syncs_take_seconds`.
