# refused_copy_hangs_connection

**Found by** a model that tested clients and connectors.

**How it showed.** After a COPY was refused for memory, the connection sent a stray error and hung.

**Cause.** Each piece that was still on its way was refused too, as if it were a request.

**Fix.** Left-over pieces are dropped before they are parsed.

**Test.** `tests/faults/fixed/refused_copy_hangs_connection.py`.
