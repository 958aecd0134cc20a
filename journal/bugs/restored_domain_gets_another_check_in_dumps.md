# A restored domain's check shared its number with another

- **Found by** a model that tested the operator's tools.
- **Showed:** `pg_dump` wrote the domain with the other's check.
- **Cause:** an archive's restore gave new numbers only to a table's constraints.
- **Fix:** it does so for a domain's too, and avoids those of the cluster's domains.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restored_domain_gets_another_check_in_dumps.py`.
