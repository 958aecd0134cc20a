# Some of an operator's certificates failed

- **Found by** a model that tested the system.
- **How it showed.** With P-521, RSA-6144 or X.509 version 1 the node did not start. With RSA-PSS and SHA-384, psql's right password was called wrong.
- **Cause.** ring lacks those keys, rustls's parser lacks version 1, and pgwire binds logins with SHA-256 for every signature that it does not know.
- **Fix.** AWS-LC signs, x509-cert parses, and channel binding is offered only where its hash is right. See [replacing secrets](../replacing-secrets.md).
- **Test.** `tests/faults/fixed/own_certificates_fail.py`.
