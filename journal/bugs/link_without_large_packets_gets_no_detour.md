# A link that dropped only large packets got no detour

- **Found by** a model that tested the core under faults.
- **Showed.** Every write of 5 kB over it failed after 23 s with `40003`, while `status` was healthy.
- **Cause.** A way was judged by whether a dial was answered, and the small packets of a dial passed.
- **Fix.** After two timeouts within 5 s, a node goes through a relay for five minutes.
- **What remains.** No relay helps a node all of whose links are narrow. [Small packets](node_without_large_packets_gets_no_detour.md) do, and are now tried first.
- **Cost.** Two stalls of 2 s every five minutes, while the link stays so.
- **Test.** `tests/faults/fixed/link_without_large_packets_gets_no_detour.py`.
