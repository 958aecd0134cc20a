# Direct TLS was refused

- **Found by** a model that tested the system.
- **How it showed.** With `sslnegotiation=direct`, libpq said "wrong version number".
- **Cause.** The ClientHello was read as a startup packet.
- **Fix.** The first byte tells them apart. Such a client must name `postgresql` by ALPN. See [replacing secrets](../replacing-secrets.md).
- **Test.** `tests/faults/fixed/direct_tls_is_refused.py`.
