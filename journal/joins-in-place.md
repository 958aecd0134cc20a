# Joins in place

**Problem.** A join of two large tables shuffled both, though the larger is usually joined by its own key and already lies in stretches of that key, a file to a node.
A stand-in that left it there sent 78% fewer bytes, and took 30% less processor time.

| Option | Outcome |
|---|---|
| No exchange on the larger side | Not built. Every row would have to be scanned at its key's home, but newer rows are read where they lie, parts are planned again, and a node may be down. A mistake would lose matches |
| **Both sides pass the exchange, steered by a map of the files** | A row at home is handed over in memory. Any other just travels, so the map cannot change an answer |
| Steer by tablet | A tablet's files lie on eight or nine nodes, so most rows would still move |

The map goes by one 64-bit number for each key, which for text and UUIDs is their first 8 bytes. Within a node the usual hash or stretch picks the worker.
It travels in the plan, so only scans whose parts are all listed at the start have one: up to 4,096 files. A larger scan would need a map that is dealt out as its parts are.

The choice of a broadcast is unchanged, since that spares the larger side the exchange's copying too.

## Figures

The main job's join, with 2 million shipments and 64 workers on 8 nodes, alternately. The machine was busy, and the profile `quick`.

| | MB on loopback | Core-seconds |
|---|---|---|
| Both sides shuffled | 132, 151, 131, 131 | 2.24, 2.44, 2.04, 2.01 |
| In place | 135, 58, 54, 54 | 2.87, 1.99, 2.02, 1.97 |

So bytes fall by 59%, and processor time hardly. The first run in place is unexplained: it may have started again to leave a starved node.
The stand-in's gains were larger, since it also searched each manifest once and had one worker a node. Rows at home are still cut into stretches, copied and queued.
