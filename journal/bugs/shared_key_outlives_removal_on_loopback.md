# A shared key lets a removed node join under another id (outside the promises)

- **Found by** a model that checked the manual against its promises. It is what [shared_key_outlives_removal](shared_key_outlives_removal.md) left.
- **Shows:** node 7 is removed, and its secrets let node 8 join: over loopback, or from anywhere with a key of 0.4.0.
- **Test:** `tests/faults/open/shared_key_outlives_removal_on_loopback.py`.

## Why no rule can refuse it

The script's node 8 has an empty directory, and reads the very files that the members read. Those are the steps of [adding a node](../../docs/deploy.md#adding-a-node), and no input says who took them. So any rule admits both or neither.
Changing those steps does not help, because the removed node had every secret that a member has:

| Design | Why the key's holder still gets in |
|---|---|
| An operator must admit each new id | Commands prove themselves with the same secrets |
| `init` puts one key for each id in the shared directory | It has read them all |
| Members make a new key at a removal, and keep it with their data | A member whose disk was wiped has only the old secrets, and must be let back in. The holder can claim to be that member, with the same bytes |
| Members write a new key among their secrets | On one machine the holder reads that directory too. Elsewhere it may be read-only, and a member that was down and has lost its disk is the case above |

So only a secret that the operator gives to the members alone ends it, which is [replacing all the secrets](../../docs/secrets.md#replacing-all-the-secrets). Refusing keys of 0.4.0 at a node's start would stop such a cluster during its upgrade, so it is `finalize` that refuses them.
