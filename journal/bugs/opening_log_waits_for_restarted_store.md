# opening_log_waits_for_restarted_store

**Found by** `copied_store_lets_deposed_owner_answer`, once in about 100 runs on a busy host. The cause is inferred from that run's logs, and no test provokes it.

**How it showed.** Two stores were down, and a third had just restarted. The catalog's tablet did not open for 17 s, until it was taken from its owner. The next owner opened it in 0.8 s.

**Cause.** Its new log was made just before the map showed the restart, and so named the store's old run. That left five. Control offers an open tablet a better group, but not one that is opening.

**Fix.** An opening tablet gives up its epoch if its log has under six live stores while its group has six.
