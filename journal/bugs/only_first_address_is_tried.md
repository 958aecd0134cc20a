# Only a name's first address was tried

- **Showed:** a host had an IPv6 and an IPv4 address, and nodes listened on IPv4. `status` called the cluster not healthy. If IPv6 dropped packets, it was never founded.
- **Cause:** commands took the first address. Nodes and the SQL client went on to the next only after an error, which a firewall does not give.
- **Fix:** all three try every address at once, and keep the first that answers. Staggering them, as RFC 8305 does, would add its delay to each dial, and a detour is sought after 200 ms.
- **Test:** `tests/faults/fixed/only_first_address_is_tried.py`.
