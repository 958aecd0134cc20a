-- Two rows half the table apart, taken in key order.
\set low 1 + :id % 500000
\set high :low + 500000
BEGIN;
UPDATE parcels SET version = version + 1, manifest = repeat(lpad((version + 1)::text, 10, '0'), 28) WHERE id = :low;
UPDATE parcels SET version = version + 1, manifest = repeat(lpad((version + 1)::text, 10, '0'), 28) WHERE id = :high;
COMMIT;
