# An MD5 hash was taken for the password itself

- **Found by** a model that tested clients and drivers.
- **Showed:** after `CREATE ROLE .. PASSWORD 'md5<32 hex digits>'`, the hash logged in and the real password did not.
- **Cause:** anything but a SCRAM verifier was hashed as plain text.
- **Fix:** that form fails with `0A000`, since no SCRAM verifier can be made from it. A backup of any release holds only verifiers, so restores never
  meet this. A role that was given such a hash cannot be told from any other, and needs a new password.
- **Test:** `test_an_md5_hash_is_not_taken_for_a_password` in `tests/clients/test_psycopg.py`.
