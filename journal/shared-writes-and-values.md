# Sharing a transaction's writes, and large values

## The problem

Work that depends only on the transaction or the statement was done again for each read or each row. The figures are from `crates/leasegrid/tests/cliffs.rs`, which counts
what a statement allocates at two sizes, eight times apart.

| What grows eightfold | Bytes before | Now |
|---|--:|--:|
| The inserts before `max(id)` | 7.8 times | 1.0 |
| Those before a window over nine rows | 5.0 | 1.0 |
| A `jsonb` constant in which each row looks up its price | 8.0 | 1.4 |
| An array constant in an `UPDATE` | 3.7 | 1.0 |

And `min(id)` behind 4,000 of its own deletes took 4,002 requests. It takes 4.

## Writes

A read must not see its transaction's later writes, so each took a copy of the earlier ones.

| Option | Verdict |
|---|---|
| One tree behind a counted pointer, copied when it is written while shared | Argued. `INSERT … SELECT max(id) + 1` writes while its read is alive, so each would copy all |
| Numbered versions in one tree | Argued. Readers on other threads need a lock, and old versions a sweep |
| **A persistent tree, with a lone write beside it** | Chosen. `imbl` was in use already, and a one-row transaction still allocates nothing for it |

A page merges writes only until it is full. It asks for 16 spare rows, and for 16 times more after each page that deletes left short.

**The wrong guess** was that this was all. `max(id)` still took 12 ms after 100,000 inserts. The owner looked for unsettled writes by walking every lease in the range, which
were the reader's own. Where holders have over 16 leases each, it now goes through the holders. A list of the unsettled holders would do too, but every commit would pay for it.

## Values

- An operator borrows constants, parameters and the session's columns.
- For more than 16 rows, a session computes once the parts that read no row, and sorts long lists. The engine's own search of lists gave way to this.
- A JSON document of 128 bytes or more is parsed once, and kept with its statement. It is recognised by its text. Its address would be quicker, but is used again once freed.
  A cache for each thread, as patterns have, would keep large documents for ever. A binary form of `jsonb` would be best, and changes the stored format.
- An array that repeats in neighbouring rows is unpacked once.

So a row still pays for comparing or copying the bytes, at memory speed. Columns that refer to shared values would end that, but every operator assumes flat ones.
