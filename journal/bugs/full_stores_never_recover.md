# Stores that were full of logs never recovered

- **Found by** a model that tested control.
- **Showed:** once stores held 2 GiB of logs nothing was saved again, even after the cause had gone.
- **Cause:** a log is trimmed or dropped only after another record is saved, and a full store refused every record. [Failed flushes](failed_flushes_eat_the_reserve.md) got it there.
- **Fix:** records that a flush or a change of epoch waits for are pressed, and a full store takes those.
- **Cost:** a store can pass 2 GiB by those records and the unsaved ones before them. `Appends` has one more field.
- **Test:** `stores_that_are_full_of_logs_are_emptied_once_flushes_work` in `crates/tablet/tests/owner/log_size.rs`, whose stores have a limit of 64 KiB.
