# A late store: spares against waiting

A write needs all six shards, so the slowest of six stores sets its latency, and one frozen store stops
every tablet whose group it is in. With eight nodes, that is most of them.

## The two options

**Wait**, until the failure detector declares the store down and the tablet opens a new epoch without it. It
needs no new mechanism. **Call in a spare** after a few milliseconds. That needs two more stores in each
group, and makes recovery count shards instead of asking six known places.

Waiting was measured as the same code with `MIN_PATIENCE` in `crates/log/src/channel.rs` set to an hour, so it
has no commit of its own. The benchmark has no control plane, so it waits out the whole freeze; a real cluster
would cut that to its detection time, which is about half a second.

`commit --rate 20000 --seconds 3`, with and without `--freeze 1000`. Three alternating runs each, on a 32-core
machine with a load average of 38 from other work. Milliseconds, lowest and highest of the three.

| | p50 | p99 | Longest |
|---|--:|--:|--:|
| Spares, all well | 2.0–10.3 | 8–38 | 44–61 |
| Waiting, all well | 2.0–9.2 | 12–49 | 23–88 |
| Spares, one store frozen for 1 s | 2.2–8.1 | 8–39 | 30–64 |
| Waiting, one store frozen for 1 s | 2.4–13.3 | 989–1,022 | 1,035–1,129 |

With spares, the freeze cannot be told from the noise, and neither can their cost when all is well. We kept them.

## Keeping false alarms cheap

The worry was a loaded cluster in which every store looks late, so that resending adds to the load. Three
rules answer it. They were argued, and not measured one by one.

- Patience is three times what requests have lately taken over all stores, so it grows with the load.
- The late store keeps its position. Its answer still counts if it comes first, so a false alarm loses nothing.
- Spares are called only if they can cover every late store. When all six look late, the owner was the slow one.

A store holds one position at a time and counts only for that. This is what makes six acknowledged positions
mean six distinct stores, without matching stores to positions record by record.

Left alone, each log would drift to its own six stores, and an owner would send eight messages where six do. So
a log with nothing unsaved moves to the six that were late longest ago, and all logs choose alike.
