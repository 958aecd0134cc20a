# Recent rows were underestimated

- **Found by** the main job on 50 machines, over a history of 600 million rows.
- **How it showed.** Its join expected 135,000 of 10.6 million shipments. It shuffled them twice, and sent 1.8 GB in place of 0.75.
- **Cause.** A sample comes from 16 parts of the whole table, and so had no row of the last sixtieth.
- **Fix.** If no sampled row passes, and bounds leave under a sixteenth of the rows, all of those are expected. That has not run on many machines.
- **Test.** `recent_rows_are_underestimated.py`.
