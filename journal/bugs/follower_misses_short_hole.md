# A new follower took no backup after a hole among the rounds

- **Found by** `test_a_hole_among_the_rounds_is_listed_and_gets_a_new_backup`, once, on a loaded host.
- **How it showed.** `list` named the hole, but the follower that then started saved no new backup.
- **Cause.** Inferred from the code: `list` reads every round, while a follower looks only where a period is unaccounted for. Rounds that catch up after a stall are shorter than that.
- **Fix.** A follower reads every round when it starts. Its later checks still go by the gaps.
- **Cost.** One read of each round, in the background, at each start.
- **Test.** That one, which meets a short round only by chance.
