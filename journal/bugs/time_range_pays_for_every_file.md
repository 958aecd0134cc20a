# A range of time paid for every file

- **Found by** a model that scanned tiny segments, as a stand-in for terabytes.
- **How it showed.** Sixty rows that were chosen by a time column cost 2.9 core-seconds among 200,000 files, against 0.004 by key.
- **Cause.** Columns' bounds were only inside the files, so each was planned, sent to a worker and opened.
- **Fix.** Descriptors [have them too](../format-6.md), and owners leave out the files that they exclude.
- **Test.** `time_range_pays_for_every_file.py`, `rows/tests/rows/surveys.rs`, and the random operations of `model.rs` beside it.
