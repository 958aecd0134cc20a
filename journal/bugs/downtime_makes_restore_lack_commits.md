# Downtime shifted a restore by date

- **Found by** a model that tested backups and archives.
- **Showed:** after 45 s with all nodes down, `--to` gave a moment that lacked rows saved 15 s before it.
- **Cause:** one round spanned the downtime, and the earlier of its two guesses was taken however far apart they were.
- **Fix:** if the guesses are over 3 s apart and any change lies between them, the restore refuses and gives both for `--to-clock`. The search also
  looks wherever date and clock are out of step, so a date that came twice gives two guesses.
- **Cost:** such a moment cannot be named by its date. A stretch of wrong dates with right ones on both sides can go unnoticed.
- **Test:** `tests/faults/fixed/downtime_makes_restore_lack_commits.py`.
