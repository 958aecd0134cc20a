# A firewall that refused connections got no detour

- **Found by** a model that checked the manual against its promises.
- **Showed:** requests between the two nodes hung, though both reached all others.
- **Cause:** a refusal was taken for a process that has ended.
- **Fix:** a refused dial still fails at once, since takeovers wait for that. Once refusals have lasted 200 ms, a search for a relay runs on the side. If it gets through, the next dial uses a relay.
  `status` also names two nodes that refuse each other and have none.
- **Cost:** whoever keeps dialling a dead process asks up to twelve nodes about it, at intervals that grow to 8 s.
- **Test:** `tests/faults/fixed/refusing_firewall_gets_no_detour.py`.
