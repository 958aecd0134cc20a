# Views of 0.1.0 lose their `COLLATE`, but no rows

- **Suspected by** a model that read the changelog.
- **Tried:** 0.1.0 made six views with `COLLATE` under `ORDER BY`, `<`, `max`, `upper` and `ILIKE`. Each gave the same rows after an upgrade.
- **Why:** that release ignored the clause, and refused `en_US`. The collations that it took all compare bytes.
- **Test:** none, as nothing was changed.
