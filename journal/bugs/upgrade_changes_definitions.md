# An upgrade from 0.1.0 changed what definitions meant

- **Found by** a model that reviewed the known limits. A fuzzer of operators against the released program found the rest of the kind.
- **Showed:** `~a - 1` and `s ~ '^' || x` were grouped anew, `INTERVAL '2' DECADE` became two seconds, and a time without a zone moved to UTC
  for a program in Tokyo. `f(x)[1]` and `INTERVAL (n || ' days')` no longer parsed.
- **Cause:** the old text was mended only where today's parser rejected it.
- **Fix:** the parser can read with 0.1.0's precedence, and notes each operation's extent (`parse/loose.rs`). If brackets around those change
  today's tree, they stay. Words that would be misread are respelt first. A time without a zone is read in each session's zone, as it was.
- **What is left:** of 2,833 views of PostgreSQL's tests and 832 of ours, 59 fail. They use what PostgreSQL rejects too, such as
  `'1 day 1 day'`, or what 0.1.0 got wrong and we now refuse, such as an aggregate of an outer query. They say so, and show their text.
  A function whose answer was wrong, as for `'é' ~ '\w'`, has its new answer in views as in queries.
- **Cost:** such a definition shows more brackets. A catalog that 0.2.0 has saved keeps 0.2.0's reading, since nothing says which of its
  definitions are older. One that 0.2.0 only read goes back to 0.1.0's.
- **Test:** `tests/faults/long/upgrade_changes_definitions.py`, the old definitions in `crates/syntax/tests/text.rs`, and
  `times_go_on_following_the_clock_and_the_zone` in `crates/sql/src/resolve/upgrade.rs`.
