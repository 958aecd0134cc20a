SELECT version, manifest FROM parcels WHERE id = :id;
