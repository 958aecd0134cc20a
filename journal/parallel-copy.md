# Why a parallel COPY failed

One of eight concurrent `COPY`s of TPC-H's `partsupp`, 500,000 rows each, once failed on an overloaded machine, and its error was not kept.
Our first guess was their race for the empty table. Repeating the load failed 2 runs of 4, each with `40001`, "the transaction lost a lease".

Both times the logs showed a tablet's owner taken for dead, and back within 100 ms. In the run that we profiled, a core thread was busy for
a whole half second, and 79% of that was the kernel clearing fresh huge pages. A node that is silent for that long loses its tablets, and
transactions' leases go with them.

Nodes no longer use huge pages, and the one run without them passed. It still showed three steps whose work grows with the commit and is
not cut into slices: decoding the request, encoding the log record, and handing on its leases in a split. Each took 70 to 160 ms for
500,000 rows. So a commit near the limit of 256 MiB may still cost its owner its tablets. Decoding on another thread would remove only the
first, and was not built.

The comparison now loads each table with one `COPY`, which goes straight to segments, and shows any error.
