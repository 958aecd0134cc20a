# The test of a full disk raced a flush

- **Found by** the check `a_full_disk_refuses_rows_and_loses_none`, in about half its runs.
- **Showed:** it waited in vain for the journals to fill. The cluster had refused rows with `53100`, and `status` named the disks.
- **Cause:** its writer's tablet could be due for a split, whose flush failed. The tablet then rightly took no more rows. The race was there before the second round of syncs, which made the writer lose it more often.
- **Fix:** a refused writer goes on in three other tables until the journals are full. Limits and assertions are unchanged, and those rows are counted after the restart too. Waiting for splits to end first did not help.
- **Test:** itself.
