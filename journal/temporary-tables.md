# Temporary tables

They are ordinary tables in the shared catalog, in a schema that only one session can name.

Keeping their rows in the session's node would be faster for small ones. But it needs a second storage under every lookup, write, index and distributed scan,
and analysts make temporary tables of millions of rows. Keeping only their *definitions* there would hide their storage from the sweep that frees what no
catalog names, and their dependencies from `DROP`.

## No lease on definitions

One transaction at a time may change definitions. Any role can make a temporary table and then sit idle, so that must not count. A draft that has changed only
temporary objects holds no lease. It is carried over the others' commits, and they over its own, as a superuser's changes of rights already were. It fails with
`40001` only if one side has built on what the other changed. Such drafts draw their oids at random from a range of their own, since they cannot count.

## Their end

The schema records its session's pid, which includes the node, and when it connected. Each node looks at its copy of the catalog four times a second, and drops
the schemas of its own sessions that have ended, also those from before a restart. Any node drops those of a node that has been away for 15 s.
Only time during which control has confirmed that every few seconds counts, and it asks once more under the catalog's lease.
A session that outlives that is ended, because its names might now mean permanent tables.
