# A new column stopped writers tablet by tablet

- **Found by** a model that tried the counts of 40 TB with tiny tablets.
- **Showed:** on about 1,000 tablets, writers waited over half a second for each `ADD COLUMN`.
- **Cause:** the change sent five requests to each tablet, and awaited the busy ones in turn.
- **Fix:** [one message to each owner](../migrations-beside-leases.md#one-message-an-owner), in four rounds.
- **Cost:** an owner answers once its slowest tablet has.
- **Test:** `tests/faults/long/adding_a_column_stops_writers_tablet_by_tablet.py`.
