# A STABLE function saw half of a transfer

At READ COMMITTED each statement of a function took a snapshot of its own, so 52 of 1,329 sums beside transfers were off.

A statement that calls a non-volatile function now reads at a `SharedSnapshot`, and hands it to those functions. Both leave the point path, which reads the latest row.
Its locks and writes are as for any statement whose stages share a view. A table that was altered since the snapshot is not read at it, since a new index or copy would seem empty.

The tests had compared functions with PostgreSQL's in one session only.
