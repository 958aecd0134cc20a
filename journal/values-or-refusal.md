# PostgreSQL's value, or a refusal that names what is missing

We played 26 files of PostgreSQL 18's regression suite, those about types, on both systems. Of about 6,200 statements, 46 gave
other rows without an error (20 of them the lexer's), and hundreds failed with a code that blames the user. Our own random tests
had seen none of this: their generator used only inputs that we had thought of while writing the code.

Afterwards, with the files on aggregates and expressions added, 0 of 6,687 give other rows and 10 fail with a code other than
`0A000`. 30% are refused by name.

## Telling a missing feature from a mistake

| Option | Verdict |
|---|---|
| Answer `0A000` for every unknown function | Argued only. A typing error would be called a missing feature, and clients that probe for `42883` would break |
| List the names that the suite uses | Argued only. It fits the suite and nothing else |
| List PostgreSQL's names | Argued only. `lower(1)` and `date * 2` are mistakes there too, while `reverse(bytea)` is a gap here |
| List its overloads, and test a call against them | Chosen: about 130 KB of text from its catalogs, read only after a call has failed to resolve |

To check the rule we sent one statement for every function, operator, cast, type, catalog and setting that PostgreSQL has,
about 10,000. The first run found 345 that still blamed the user: catalog and session functions had their own error for a wrong
count of arguments, and catalogs' row types were not listed. 37 remain. All take `xid` or a `reg*` type, which we hold as another type.
61 calls with only untyped arguments are answered here though PostgreSQL cannot choose a type for them.

## Regular expressions

We passed patterns to the `regex` crate after respelling six escapes. Its syntax differs (`[a&&b]`, `\d` beyond ASCII), and so does
its meaning: it takes the first way to match, while PostgreSQL takes the longest or shortest whole match and then divides it.

| Option | Verdict |
|---|---|
| Refuse patterns for which the two rules may differ | Argued only. That is any pattern with an alternative or a lazy quantifier, so most real ones |
| Bind PostgreSQL's engine | Argued only. It needs a C build step |
| Our own matcher | Argued only. It would lose the library's literal search, which is what makes `~` fast |
| Our own parser; the library finds the start, and lazy automata divide the match | Chosen |

An automaton that reports every match gives all the lengths of a part in one pass, and one that reads backwards gives all the
places where the rest can start. We expected rounds of fixes. The first build agreed with PostgreSQL on all of 6,000 random nested
patterns but 24, which PostgreSQL calls too complex.

The first way to divide `(x)*` among its rounds was a backtracking search with a table of places tried. It was right, but took 2.1 s
for `(a|b)*` on 3 MB and hit the step limit for `(a+?)*$` on 100 KB. Asking the backward automaton first needs no backtracking:
0.17 s and 0.01 s, in a lightly optimised build.

Nanoseconds a call on a 70-byte text, the least of three runs on a machine at load 50 to 90, so trust only large ratios:

| Call | `regex` crate | Now |
|---|---|---|
| `~` | 259 | 224 |
| `substring` with one group | 558 | 543 |
| `regexp_replace`, global, with two groups | 722 | 837 |

## Dates, intervals and patterns

The readers split at spaces and guessed from there, so each new form needed a new case, and `DateStyle` had no place to act. They
now cut text into PostgreSQL's tokens and give each number to a field by its rules. That made a plain date slower, 134 ns against 82,
so that one form has a short cut. `to_char` took what it did not know for text, and wrote the weekday for the `D` of `A.D.`.
It now knows all of PostgreSQL's fields, if only to refuse them.

A cached plan must not fix the meaning of `'01/02/03'`. The binder reads a literal in all three orders and folds it only if they agree.
Putting the order in the cache's key was argued against: every later setting would have to be remembered there too.

Random intervals showed one case where we do not follow: in `'10:00 1.5 days'` PostgreSQL drops the half day.

## Variances

Floats were cast to numerics, which keep 15 digits of a double and 6 of a real, so three close values had no spread.
An exact cast would give the true answer whatever the order of rows, but a square could have 2,000 digits, and NaN has no numeric
(argued only). Floats now use the running formula that PostgreSQL uses, whose parts merge. Integers keep their vectorised sums.

## `\.` in CSV

We already refused data after this line, and thought the case closed. But psql 15 stops reading its file there, sends the line, and
ends the COPY, so the server sees a clean end. The same bytes end rows that stand inside a script. PostgreSQL 18 takes the line for
data, which fails for several columns and still loses rows for one. We refuse it always. That breaks scripts with CSV rows under
an old psql, loudly; the other choices lose rows quietly.

## What random calls found besides

40,000 calls of every function with arguments of mixed types showed a wrong value that the suite does not:
`array_append(ARRAY[1.5], '2.25')` rounded its argument to the scale that we had worked out for the array.
