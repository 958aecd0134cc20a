# A grammar of our own

## The problem

Release 0.1.0 parsed with sqlparser, which reads many dialects, and patched its tokens in several places. It took some text for
something else, and said nothing:

| Text | Was read as |
|---|---|
| `pieces & 0b100` | `pieces & 0 AS b100` |
| `kg ISNULL` | `kg AS isnull` |
| `'north' 'south'` | A string and its alias |
| `~ 8 - 1`, `@ -3 + 1` | `(~8) - 1`, and alike |
| `interval(0) '1.6 s'` | Without the precision |
| `x>-1` | The operator `>-`, which does not exist |

Its tree also has hundreds of fields for other databases. Each reader had to refuse those that it did not look at, and a forgotten
one was ignored. We wanted a tree that holds only what runs, so that the question is asked once, in the parser.

## The options

We measured three libraries before writing anything, and added our own row later. *Valid* are 43,074 statements of PostgreSQL 18's
regression suite that its parser accepts. *Invalid* are 35,206 copies of those with one word dropped, doubled or swapped, which it
rejects. The machine was a 32-core AMD EPYC with a load average near 45, so trust only the ratios.

| | sqlparser | squawk-syntax 2.68 | pg_query 18.1 | Ours |
|---|--:|--:|--:|--:|
| A `SELECT` by key, µs | 5.0 | 12.1 | 1.0 | 1.3 |
| An `UPDATE` by key, µs | 7.2 | 17.7 | 1.3 | 1.9 |
| An `INSERT` of 10 MB, s | 1.75 | 1.82 | 0.13 | 0.28 |
| The process's peak memory for it, MB | 475 | 160 | 85 | 153 |
| Valid, but called a mistake | 3,486 | 27 | | See below |
| Invalid, but accepted | 1,668 | 299 | | See below |

The times of squawk and pg_query leave out turning their trees into ours. The last two rows used sqlparser 0.64, and the rest 0.63.

**squawk-syntax** was our first guess: pure Rust, well kept, and it knows nearly all statements. It is made for a linter, which
does not need to know what an expression means.

- Its table of operators makes `=` and every operator such as `->` and `||` associate to the right. `doc -> 'a' ->> 'b'` would have
  been `doc -> ('a' ->> 'b')`. We read this in its source, and did not build the lowering. We would have had to parse expressions again.
- It accepts `DROP TABLE` with no name, so the lowering would have had to check the grammar again as well.
- It is twice as slow as what we had. 200 brackets took 0.6 ms and 5,000 took 91 ms. 100,000 overflowed the stack.
- Its newest release needs Rust 1.100, and we build with 1.95.

**pg_query** is PostgreSQL's own parser, and the fastest. It needs libclang to build, which every user who builds Leasegrid would
have to install. It is the oracle instead, behind a feature that only `scripts/check` turns on.

**A mix** was only argued: our parser for what runs, and squawk to tell a feature that we lack from a mistake. It would add a second
lexer and 23,000 lines to change one error code into another. Refusing at the first unsupported word does nearly as well. The price is
that a mistake after that word, as in `DROP OPERATOR (`, gets `0A000` where PostgreSQL says `42601`.

**Our own** is recursive descent, with precedence climbing for operators. With its lexer it is about 3,500 lines, and replaces 1,460
of patches and utility statements.

## What made it small

- **No backtracking.** The one hard case is a bracket: `((SELECT 1) + 1)` against `((SELECT 1) UNION SELECT 2)`. One pass from the
  right marks each bracket that opens a query, by the token after the inner bracket. Ten kinds of repetition, from signs to
  string pieces, took 6 to 24 times as long at 8 times the length, in one run on the loaded machine.
  PostgreSQL's rule that an operator sheds its last signs rescans `+-+-+-…` for each sign, so the lexer remembers where the run ends.
- **Tokens are slices of a lower-case copy of the text.** A keyword is then a string comparison, `eat("not null")`, and there is no enum of
  500 keywords. A quoted name keeps its quotes, so it never matches.
- **The position of a mistake** is the token after the longest start of any phrase that was tried. It is PostgreSQL's position for
  96% of the damaged statements that both reject.
- **Depth** was guessed from tokens before. The parser now counts the height of the tree that it builds. We first let it descend 2,500
  levels, which overflowed a test's 4 MiB stack; it now descends 1,000, and loops add the rest.
- **One lexer** also splits scripts and lifts literals, on the path of every cached statement. It knows more rules than the old one, and
  at first took 410 ns for a pgbench `UPDATE` against 345. Inlining and a table for a name's bytes brought it to 345.

## How we know that it agrees

`crates/syntax/tests/oracle` turns PostgreSQL's tree into ours, and compares the two. It removes each field as it reads it, and fails if
one is left. So it also catches a clause that we accept and then drop, which a comparison of printed text would miss.

| Statements | Same tree | Refused, `0A000` | Both reject | Other | Differ |
|---|--:|--:|--:|--:|--:|
| 300,000 drawn from our part of the grammar | 291,745 | 0 | 8,255 | 0 | 0 |
| 300,000 that leave it at one place | 0 | 297,484 | 2,516 | 0 | 0 |
| 300,000 damaged | 30,226 | 2,774 | 266,721 | 279 | 0 |
| 600,000 with tokens that touch, or of random pieces | 141,211 | 753 | 457,523 | 513 | 0 |
| The regression suite, and a damaged copy of each statement | 42,440 | 11,948 | 44,283 | 65 | 0 |

*Other* are errors that PostgreSQL gives after parsing and we give during it, and two things that the oracle cannot judge: it is patched
to take `$1` in more places than PostgreSQL does, and we take any unreserved keyword as a time zone or a field of `EXTRACT`, and fail later.

The first version differed in about ten ways, all in corners: `operator` and `similar` as aliases after `AND`, `a.not IN (1)`,
`SET ROLE ON`, a reserved word in a setting's name. Precedence was right from the start.

We then planted six faults. The oracle caught five: two wrong precedences, `>-` as one operator, `CONCURRENTLY` dropped, and `NOWAIT`
dropped. It missed a keyword of the wrong class, since random damage seldom puts one given word where a name may stand. Each keyword is
now tried in 27 places, which catches that too. The fuzzer ran 3.8 million inputs in five minutes with no failure.

## Text that 0.1.0 stored

Views, checks and defaults were stored as sqlparser printed them. We printed some 50,000 valid queries that way and parsed them again.
In a sample of those that came back different, all were sqlparser's own misreadings, or things that 0.1.0 could not run. But trying the released program showed
that it also stored text that PostgreSQL rejects: `CHECK (order > 0)`, `a > 0 = true`, `AS 'x'`, and `INTERVAL '1' DAYS`, which in a select
list is valid and means one second. And its backups put `DEFAULT now() AT TIME ZONE 'utc'` into `CREATE TABLE`, where that needs brackets.

A lenient mode in the parser was the obvious way, and would have stayed in every rule for good. `legacy.rs` instead edits the text at the
position of the mistake, and keeps the edit that lets the parser read furthest. It runs only on catalogs and backups of 0.1.0. At first it did not
keep a misreading such as `~ a - 1`: see [upgrade_changes_definitions.md](bugs/upgrade_changes_definitions.md).
