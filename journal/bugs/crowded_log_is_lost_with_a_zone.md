# A log that had gone round two late stores could be lost with a zone

- **Found by** a model that read the manual against its promises.
- **Showed.** Two stores of one zone were late for 0.3 s, and writes were then acknowledged with three shards in another zone.
- **Cause.** The spare came from any zone, and got one shard like any other.
- **Fix.** From then on the log sends every unsaved record whole, with a flag that keeps stores from shedding it. Any zone leaves three copies.
- **Cost.** Four times the bytes for large records, and in the stores' memory, until the next epoch. A store of 0.4.0 still sheds. A log that begins while a zone is down has two zones only, as before.
- **Test.** `lg-sim run --log-alone --zones` demands recovery after a zone's loss from crowded logs too. It had excused them.
