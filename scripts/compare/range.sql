\set end :id + 10
BEGIN;
SELECT version, manifest FROM parcels WHERE id >= :id AND id < :end ORDER BY id FOR UPDATE;
UPDATE parcels SET version = version + 1, manifest = repeat(lpad((version + 1)::text, 10, '0'), 28) WHERE id = :id;
COMMIT;
