# A large batch lost part of its term to its own renewal

- **Found by** the test below, once appends gathered on a paused clock.
- **Showed.** 20,000 leases with a name had 140 ms less of their term left at the reply than those without.
- **Cause.** The name only took the batch past an eighth of its term, after which the node restarts the terms with a renewal. That went 1,024 leases at a time, and the first terms ran through twenty round trips.
- **Fix.** For over 1,024 leases that renewal is one request to each tablet, and is answered with a yes or no.
- **Tried.** Renewing every batch that took over 50 ms, and a short answer alone. Either way a batch lost 160 ms.
- **Cost.** A new request, so it takes effect once version 5 is active. A batch that is granted within an eighth of its term is still not renewed.
- **Test.** `a_name_takes_nothing_from_the_terms_of_a_large_batch`, and `a_slow_batch_has_its_whole_term_left_at_its_reply` in `crates/tablet/tests/owner`.
