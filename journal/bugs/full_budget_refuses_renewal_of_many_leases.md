# A full memory budget refused the renewal of many leases

- **Found by** a model that tested limits on one machine.
- **How it showed.** While others' transactions filled the budget, `lease_renew()` of 10,000 leases failed with `53200`, and a rival got the keys.
- **Cause.** The renewal's lists of leases counted as growth of its session.
- **Fix.** Renewing or releasing all leases is charged to nobody. Its memory is brief, and in proportion to leases that were charged when they were granted.
- **Cost.** None.
- **Test.** `tests/faults/fixed/full_budget_refuses_renewal_of_many_leases.py`.
