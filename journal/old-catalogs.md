# Old catalogs that sessions keep

A plan, a snapshot and a cursor each hold a catalog. The node allocated it, so no session's account shows what an old one keeps alive.

- When a session prepares a statement from a new catalog, its other plans are *shelved*: only the text, the result and the meaning of its literals stay.
- What remains is claimed by role. Each claim weighs the definitions that the next one no longer has. One role may keep an eighth of the node's budget, or twice the catalog if that is more.
- Beyond that, a snapshot or a cursor fails with `53200`, unless it is a superuser's. Prepared statements are only shelved, since another role's changes must not make a pool's idle sessions fatal to it.

Charging a session's account came first to mind. But what a catalog will keep is known only once it is replaced, when its holder is idle, and each new connection would get one more.
