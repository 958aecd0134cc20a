# prepared_star_mislabels_columns

**Found by** a model that tested clients and connectors.

**How it showed.** A prepared `SELECT *` went on after a migration had put other columns of the same types in its result, so values came under the wrong names.

**Cause.** Only the types were compared.

**Fix.** Names and modifiers are compared too.

**Test.** `tests/faults/fixed/prepared_star_mislabels_columns.py`.
