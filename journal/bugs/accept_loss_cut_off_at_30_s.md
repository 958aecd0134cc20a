# `accept-loss` was cut off after 30 s

- **Found by** a model that tested control.
- **How it showed.** Whenever rewriting the broken segments took over 30 s, the command failed with "the answer is not HTTP", and the tables stayed out of use.
- **Cause.** The HTTP listener ended every connection at 30 s.
- **Fix.** The requests of `accept-loss` lift that limit, once the administrator's password has been checked.
- **Cost.** None.
- **Test.** `a_request_that_lifts_its_deadline_is_answered` in `crates/leasegrid/src/http/listener.rs`.
