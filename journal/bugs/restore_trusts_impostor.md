# A restore trusted any server

- **Found by** a model that tested limits and rights.
- **How it showed.** A server that knew no password said that the login was fine, and was sent all rows and password
  verifiers, despite `channel_binding=require`.
- **Cause.** The client accepted a login without SCRAM's last step, and never bound it to the certificate.
- **Fix.** SCRAM must finish once it has begun, and `backup`, `restore`, `status` and `accept-loss` insist on it. The
  login is bound to the certificate, as libpq binds it.
- **Cost.** Behind a proxy that ends TLS with a certificate of its own, a URL needs `channel_binding=disable`, as for
  psql.
- **Test.** `tests/faults/fixed/restore_trusts_impostor.py`, and `test_the_login_is_bound_to_the_certificate`.
