# An acquire's answer could come with too short a term

- **Found by** a model that read the lease code.
- **How it showed.** Acquiring again by `request_id` with a longer `ttl` kept the shorter one. An acquire whose answer was lost, and was
  asked for again, had only the rest of its first term.
- **Cause.** The owner kept the first grant's `ttl`, and repeated a remembered answer without starting a term.
- **Fix.** The longer `ttl` is logged. An acquire that had to be sent again renews before it returns, and fails with `40001` if the lease
  has run out.
- **Cost.** One more round after a request was sent again.
- **Test.** `lease_users.story`, and `an_answer_that_is_sent_again_starts_the_term_again` in `tablet/tests/owner/ranges.rs`.
