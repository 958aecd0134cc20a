# char_like_index

**Found by** a model that tested queries.

**How it showed.** `code LIKE 'NY %'` missed 'NY' in an indexed char(6) column.

**Cause.** The pattern's fixed start, with its space, was the key prefix. Keys have no padding.

**Fix.** The prefix loses its trailing spaces. The pattern is tested on each row anyway.

**Test.** `tests/sql/padding.slt`.
