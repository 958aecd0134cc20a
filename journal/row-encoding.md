# How a row is encoded

A one-row update runs at the row's owner, on the thread that also serves leases, so its cost bounds the main
job. The same bytes sit in the memtable and the log, and every scan of fresh rows turns them into Arrow.

| Option | For | Against |
|---|---|---|
| serde (postcard) of the values | No code | Every use decodes every column, and allocates for each string |
| Typed, with an offset table | Any column in one step | Argued, not built: reading needs the layout that the row was written under, and offsets add about 2 bytes a column |
| **A tag and payload for each value** | Needs no schema; an update copies the columns it leaves alone | A column is found by skipping those before it |

`cargo run --release -p lg-columns --example speed` times the first and last on a ten-column shipment. These
are the best of nine runs, on a 32-core machine with a load average of 50, so only the ratios mean much:

| ns a row | Tagged, first version | Tagged | serde |
|---|--:|--:|--:|
| Encode | 67 | 65 | 153 |
| Decode everything | 354 | 257 | 284 |
| Update one column | 332 | 357 | 531 |
| To Arrow, all ten columns | 374 | 255 | |
| To Arrow, three columns | 90 | 55 | |

The rows are the same size: 288 bytes against 291.

We expected the hand-written decoder to beat serde easily. The first version was slower: it read every integer
through 128 bits, and passed each value through a general borrowed form. Short cuts for integers and text fixed
that. The lasting gain is not in decoding but in not decoding, as the three-column figure shows.

A statement's plan travels with each request instead of being cached at the owner. Sending and receiving the
29 bytes of a simple one costs 340 ns, under 2% of a core at 50,000 a second. A cache would need a way to
miss, and was not built.
