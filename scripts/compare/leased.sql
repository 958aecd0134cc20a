-- Only for the keys `own`, and as the last job, since its leases stay. Each run finds them again by their name.
\if :token = 0
SELECT lease_acquire('parcels', :id, ttl => '1h', attach => false, request_id => 'compare') AS token \gset
\endif
WITH held AS (SELECT lease_use('parcels', :id, :token))
UPDATE parcels SET version = version + 1, manifest = repeat(lpad((version + 1)::text, 10, '0'), 28) FROM held WHERE id = :id;
