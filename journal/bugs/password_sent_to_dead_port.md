# Commands sent the password to whatever listened

- **Found by** a model that tested the system, which noted it in passing.
- **How it showed.** `status`, `drain`, `remove` and `accept-loss` sent the administrator's password to any program on a
  dead node's HTTP port.
- **Cause.** They used plain HTTP, and took the port for the node.
- **Fix.** They use TLS, and send nothing unless they are shown a certificate from the cluster's secrets. They ask for
  the nodes' own, so replacing `server.crt` does not lock them out.
- **Cost.** A TLS handshake for each request.
- **Test.** `test_a_stranger_on_a_nodes_port_gets_no_password` in `tests/clients/test_commands.py`.
