# A connection under TLS 1.2 was cut after 16,777,212 answers

- **Found by** a study of what the code assumes of its libraries, with pgbench.
- **Cause:** rustls lets one key of AES-GCM seal 2^24 records, and TLS 1.2 cannot change keys. Clients prefer AES-GCM, and the server followed their order.
- **Fix:** the server's order counts, as in PostgreSQL, and under TLS 1.2 it begins with ChaCha20, which has no such limit. A higher limit would have weakened full records.
- **Test:** `tests/faults/fixed/tls_1_2_wears_out_its_key.py`.
