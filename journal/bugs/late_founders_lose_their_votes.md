# late_founders_lose_their_votes

**Found by** `copied_store_lets_deposed_owner_answer`, which cuts off nodes 6 to 8. In 1 run of 48 those were three of the five voters.

**Cause.** A voter that has not joined has no machine in the map, so two such seemed to share one. If five other nodes joined first, the leader took those for better spread, within 70 ms of the founding.
Nothing was lost, but the voters were not the ones that the operator had named.

**Fix.** Spreads are compared only once the voters have joined. One that stays away is replaced after 5 s, as before. The test is `founders_that_join_last_stay_voters`.
