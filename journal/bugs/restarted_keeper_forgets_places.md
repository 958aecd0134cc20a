# A keeper that restarted gave places beyond the limit

- **Found by** a model that read the code.
- **Showed:** a role got past its `CONNECTION LIMIT` or `max_queries` if it asked before the holders had told the new keeper of their places.
- **Cause:** the asker waited for the holders, and only if it had seen the keeper change while it was asking.
- **Fix:** the keeper waits, for half a second after it starts and after any change of the live nodes.
- **Cost:** such a role's logins and queries wait that long then. A holder that takes longer is still not counted meanwhile.
- **Test:** `a_keeper_that_restarts_unnoticed_hears_the_holders_first` in `crates/query/src/places.rs`, on a simulated network.
