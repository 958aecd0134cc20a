# `CST` meant Chicago in Shanghai

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** with `TimeZone = Asia/Shanghai`, `12:00 CST` was saved 14 hours late.
- **Cause:** abbreviations came from one fixed list. PostgreSQL 18 first asks the session's zone.
- **Fix:** `time/abbreviation.rs` does so too, for input, `AT TIME ZONE` and `date_trunc`. One that has had several offsets, such as `MSK`, has the offset of that time.
- **Cost:** the first abbreviation read in a zone takes some milliseconds, once in each process.
- **Test:** `tests/faults/fixed/zone_abbreviation_ignores_session.py`, and `dates.slt`.
