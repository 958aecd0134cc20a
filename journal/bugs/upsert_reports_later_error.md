# An upsert reported a later row's error

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `21000` where an earlier row had a duplicate in another key, and PostgreSQL says `23505`.
- **Cause:** the leases that would find the duplicate had been put off.
- **Fix:** they are taken before `21000` is raised.
- **Test:** `rejected.slt`.
