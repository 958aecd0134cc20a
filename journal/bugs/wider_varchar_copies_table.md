# A wider varchar copied its table

Every `ALTER COLUMN .. TYPE` copied the table and its indexes while writers waited, which once took 89 s. `text` and `varchar` are stored and
ordered alike, so a change that every value survives now touches only the definition. A `CHECK` on the column is tested again only if it moves
between the two types, as they compare differently with a `char(n)`.
