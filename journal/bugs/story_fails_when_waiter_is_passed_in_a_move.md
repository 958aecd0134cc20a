# story_fails_when_waiter_is_passed_in_a_move

**Found by** `test_stories_while_tablets_flush_and_move`, once, on seed 97.

**How it showed.** An upsert passed a `lease_acquire` that had waited longer for the same key.

**Cause.** Waiters do not move with their tablet. Each asks the new owner again, and takes its place by how long it has waited. If the holder's release gets there
before the first waiter, the key is free, and goes to whoever comes next. `docs/guarantees.md` says so. The test's model knows no moves, and demanded more.
Seed 97 passed 40 plays of 40. Its four steps that matter, played beside moves, failed at the 75th play.

**Fix.** In the test. A story is played again if two clients stood in an owner's line, a tablet of its tables changed as their key came free, and both then got the model's answers for the other order. It must pass within four plays.
Of 900 plays of those four steps, 6 were played again, and all passed.

**Not done.** An owner could hand its lines over in a planned move, and hold a free key for the first in line. That needs a new message, and a time after which a waiter that never comes loses its place.
