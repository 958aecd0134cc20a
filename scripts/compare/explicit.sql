SELECT lease_acquire('parcels', :id) AS token \gset
SELECT version, manifest FROM parcels WHERE id = :id;
UPDATE parcels SET version = version + 1, manifest = repeat(lpad((version + 1)::text, 10, '0'), 28) WHERE id = :id;
SELECT lease_release(:token);
