# Letters beyond ASCII

**Problem.** Every database followed PostgreSQL's locale `C`, and most real ones do not. Rows that were moved here silently answered
otherwise: `ILIKE 'müller'` missed `MÜLLER`, and a unique `lower(name)` admitted both. Stored indexes rely on the old rules, so the rule belongs to a database.

**The rule** is PostgreSQL's builtin `C.UTF-8`. It sorts by code point, so keys, shuffles and comparisons stay as they are, and it maps one character to one.

| Question | Options | Chosen |
|---|---|---|
| How do owners and workers know? | In each statement's context; or a twin of each function | Twins. Index keys are computed without a context, `COLLATE "C"` differs from call to call, and an index on one twin never matches the other |
| Which collation has a call? | A second binding with marks, as views' collations had; or a field that each expression derives from its parts | The field. Marks kept some queries from binding. The field replaced that pass, and is neither sent nor compared |
| Whose tables? | The standard library's alone, which are of Unicode 17; a new library; or the standard library's, cut down to the regex library's Unicode 16 | The last. A checksum in a test keeps an update of either from changing an index's keys |
| `\y` and `\w{255}` | The library's Unicode boundaries, which count other characters as letters and which its lazy automata refuse; or spelling the text in a small alphabet | The alphabet. A pattern with `\y` that tells more than 63 kinds of letters apart is refused as too complex |
| A backup beside tables with other letters | Restore under the cluster's; give each column a collation; or refuse | Refuse. A collation on columns would miss `lower(doc ->> 'name')`, and an archive's index would then be wrong. One table is let in if all its expressions bind alike under both: a first rule refused even a table without any, in the midst of a rescue |

ASCII text is recognized by one scan, and then runs the code and the small classes of the locale `C`. `ILIKE` folds character by character, and looks in the tables only beyond ASCII. Neither has been timed.

**Checked** against PostgreSQL 18.6 for every code point: cases, each class, and matches in any case. Two guesses were wrong. A domain's own collation does not hold in its checks. And a new cluster
stores no catalog until its first definition, so its first database must have the new letters before that too, or a restore takes it for one with `C`.

`pg_database` says `libc`, with `LC_CTYPE` `C.UTF-8`. The server calls itself version 16, whose `pg_dump` ends at the provider `builtin`.
