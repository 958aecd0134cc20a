# A parameter of an inferred domain was not rounded

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** one statement booked 1.24 and added 1.239.
- **Cause:** only declared domains were applied to parameters.
- **Fix:** the binder notes a parameter whose first use is a cast or an assignment to a domain.
- **Cost:** Such a parameter is checked twice, and an unnamed statement that has one is not batched. Not on the main job's path.
- **Test:** `tests/faults/fixed/inferred_domain_parameter_is_not_rounded.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
