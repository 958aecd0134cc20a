# Replacing secrets while serving

In 0.3.0 all nodes shared one key, whose authority's key had been thrown away, and each directory was tied to that key's digest. With a new key
every node exited, even after a full stop. A removed machine stayed a full member of the transport for ever. The options below were argued,
unless a figure or a failure is named.

## Keys and authorities

A node's certificate names its id, and the greeting must agree with it. `init` without `--ids` still writes one shared key, since scripts copy that
directory to nodes with any id.

| How to change the authority | Why not, or why |
|---|---|
| Keep its key on the nodes, and let the cluster issue and spread keys | One command, but any stolen machine can then issue a key for any id |
| List the trusted authorities in the map | A node needs the transport to get the map, and a thief who is still a member can edit it |
| **Files, in three steps: trust both, use the new, drop the old** | No new state. A node that missed it all needs only its files. Each step can be repeated |

SIGHUP has no answer, and no step may begin before the last has taken effect. So `check-secrets` compares a digest of the files with the node's.
A reload over HTTP would have had to be authorised by the password that it replaces.

The third step must end connections that were made with old keys, or a thief's would last. Each connection remembers which authority signed its peer.
Proving the new key over the open connection would spare the break, but that is a cryptographic protocol of our own, and every layer already bears a broken link.
In one run of two full replacements on 8 nodes under the main job at 200 updates a second, on a busy machine, none of 3,608 updates and 100 joins failed, and no lease was lost.
The slowest update took 183 and 121 ms in the third steps, and from 114 to 192 ms in the others. Logs show joins that ran again.

## Removed nodes

The first idea was to refuse their handshakes. But a removed node must hear of its removal to exit with code 3, and one whose shards turn out to be wanted
must get back in. So the transport bars it from every request but those of a join under its own id. A revocation list would be a second record of what the map says.
A node that has just started has no map, and would relay for a removed one, so `barred.toml` keeps the ids.

We thought that a removed node would always learn of it from a neighbour's refusal. `removed_voters_stop_only_once_they_are_replaced` then timed out: it removes four neighbours
at once, so the last pings only removed nodes. The leader now also sends the removing delta to the node itself.

## Certificates for clients

- ring has no P-521, and no RSA over 4,096 bits. AWS-LC has both, and needs only a C compiler. It now signs and verifies for clients. Ciphers stay ring's,
  so the hot path is unchanged. Moving everything would leave one library, and has not been timed.
- With its default source of entropy, CPU jitter, the first handshake of each of three nodes took 45 to 53 ms, and later ones 7 to 9. `.cargo/config.toml` turns it off, and the first
  then took 6 to 24 ms, like the others on that busy machine.
- pgwire hashes every RSA-PSS certificate with SHA-256, and takes no hash from outside. rsasl does, but from its source, its parser indexes past the end of a short
  attribute, before any login. We did not want a SCRAM of our own either. So binding is not offered where pgwire would be wrong: psql logs in, and `channel_binding=require` fails. That is a known issue.
- Each made certificate has a name of its own, so that a client's file of trusted ones can hold the old and the new without a clash.
