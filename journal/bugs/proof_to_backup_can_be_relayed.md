# A proxy could relay a node's proof to `backup`

- **Found by** a model that checked the manual against its promises.
- **Showed:** a backup went through a proxy that had no password, and that could read it all.
- **Cause:** commands bound their login only if the other end offered that.
- **Fix:** they insist, unless the URL disables binding or TLS. For a certificate whose signature names no usual hash, both ends take SHA-256.
- **Cost:** a proxy that ends TLS needs `channel_binding=disable`.
- **Test:** `tests/faults/fixed/proof_to_backup_can_be_relayed.py` and `own_certificates_fail.py`.
