# No channel binding under RSA-PSS with SHA-384 or SHA-512

- **Found by** a model that tested operators' certificates.
- **Showed:** `channel_binding=require` failed.
- **Cause:** pgwire hashes all those certificates with SHA-256, and takes no hash from outside.
- **Fix:** the server's two steps of SCRAM are now in `wire/src/scram.rs`, on ring. Commands that insist on binding need it for every certificate.
- **Cost:** 60 lines of a protocol to keep.
- **Test:** `tests/faults/fixed/rsa_pss_has_no_channel_binding.py`, and unit tests against another library's client.
