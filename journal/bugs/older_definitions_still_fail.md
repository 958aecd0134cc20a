# Three more older definitions failed after an upgrade

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** a bare default `'1 day 1 day'` and a view that computes such a text, both of 0.1.0; a view that reads `'CST 2027-01-01 12:00'`.
- **Cause:** the default was examined without its column's type, and only constants kept the old rule. An abbreviation became `UTC+6`, which cannot come before a date.
- **Fix:** the default is wrapped with a cast, and a computed text may repeat units too. In a time, an abbreviation becomes an offset.
- **Test:** `older_rules.slt` and `tests/faults/long/older_definitions_still_fail.py`.
