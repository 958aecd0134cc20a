# One definition of each operator, checked against PostgreSQL

DataFusion wraps on overflow, rounds casts differently and keeps six decimals of a quotient. Point statements
never enter it. Two implementations would each be wrong in their own way, so `lg-value` defines every type,
cast and function once, and both paths evaluate its expressions.

## Choices that let queries stay fast

These were argued, not measured against their alternatives.

- **Numerics carry a static scale where there is one.** In PostgreSQL `price * quantity` has no declared
  scale, which would force a slow, variable-width column. But the scale of a sum or product follows from its
  operands', so the binder works it out, and such columns are Decimal128. Quotients and undeclared numerics are
  stored rows inside a binary column: slow, and exact.
- **`char(n)` is held without its padding.** Keys, joins and groups then need no special case. The price is
  that padding is lost where the length is, as in `coalesce` of a `char(5)` and a `text`.
- **`regclass` holds both number and name.** Otherwise printing or comparing one would need the catalog inside
  every cast.
- **Functions travel as the hash of their signature**, not their place in a table, so that adding one does not
  change what an older node computes.

## What the checks found

| Check | Found |
|---|---|
| About 280 chosen expressions, against PostgreSQL 18 | 3 differed. `'x' \|\| 1` chose array concatenation, because a generic argument counted as an exact match |
| 20,000 random expressions | 46 differed: `nullif`'s type, no daylight saving after 2099, a float printed one digit short, `char(n)` padding, and evaluation order |
| Every function and cast on extreme arguments | The longest intervals printed text that did not read back, which would have broken a restore |
| 36,000 random statements on a cluster | `min(varchar)` had the wrong type; Rust rounds a tie in a float's last digit up where PostgreSQL rounds to even; `nullif` moved a time that the clocks had skipped |

The random generator avoided three differences. Two remain and are listed in the manual: it does not merge
`char(n)` with other strings, and puts a column under every operation,
since PostgreSQL raises errors from constants in branches that never run. The third, a `jsonb` scalar indexed by 0, went with
[values-or-refusal.md](values-or-refusal.md).

For CSV, 70 respellings of one file showed no crash. They prompted two refusals that PostgreSQL does not make,
both of files that could load wrongly without an error: a header that names the columns in another order, and
dates like `05.01.2027`.
