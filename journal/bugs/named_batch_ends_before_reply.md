# A large named batch ran out before its reply

- **Found by** a model that tested leases and isolation.
- **Showed:** 90,000 leases with a `request_id` and a term of 400 ms had ended when their tokens arrived.
- **Cause:** the node asked who used each lease after it had restarted the terms.
- **Fix:** it asks only about leases that another try was granted, and restarts the terms afterwards.
- **Cost:** none.
- **Test:** `a_name_takes_nothing_from_the_terms_of_a_large_batch` in `tablet/tests/owner/named.rs`, and `named_batch_ends_before_reply.py`.
