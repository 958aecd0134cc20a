SELECT count(*) FROM parcels a JOIN parcels b ON a.id = b.next_leg WHERE a.manifest <> b.manifest;
