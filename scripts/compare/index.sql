SELECT id, version, manifest FROM parcels WHERE next_leg = :id;
