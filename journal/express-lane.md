# The express lane

**A statement on one row or lease takes a short way through the driver, and a pass's requests reach the transport as one command. The lane has no rules or state of its own.**

## The problem

Sessions took half of an update's CPU. A prototype with a state machine for each connection, driven from epoll, took their time outside the kernel from 98 to 36 µs with rustls. It had no admission,
keep-alives, warrants, cancels, time limits, statistics or memory account, and was a second implementation of seven shapes of statement.

## The shape

| Step | What the lane calls | The driver goes on with |
|---|---|---|
| Open | `begin`, `opens_at_once` | The first attempt, under the same `Retries`. Whatever was done can be done again |
| Run | `run_at_owner` or `run_point` | After an error, `Retries::restart` |
| Close | `ends_at_once` | `end`, with the output |
| Answer | `may_answer_at_once`, `write_only_row`, `write_tag` | `answer`, with the output |

Requests stay in `txn`'s futures. So no request is ever handed over unanswered, and late answers, refusals, identities and deadlocks need no new code.
