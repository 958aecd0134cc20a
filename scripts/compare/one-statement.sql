UPDATE parcels SET version = version + 1, manifest = repeat(lpad((version + 1)::text, 10, '0'), 28) WHERE id = :id;
