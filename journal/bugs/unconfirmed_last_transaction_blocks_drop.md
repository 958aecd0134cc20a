# Debezium without heartbeats held up `DROP TABLE`, and lost its slot

- **Found by** a model that tested slots and clients.
- **Showed:** dropping the table that was last written failed with `55006`. After a quiet time longer than `keep_changes`, a restart got `72000`.
- **Cause:** it confirms a transaction only once the next has come, and never a keepalive.
- **Fix:** the slot [saves that transaction](../replication.md), and reads on from a later time.
- **Cost:** a stream that stands still reads its tables once more every two seconds. A last transaction of over 4 MiB is not helped.
- **Test:** `test_a_client_need_not_confirm_its_last_transaction` and `test_a_quiet_time_does_not_cost_a_connected_client_its_slot` in `tests/clients/test_replication.py`.
