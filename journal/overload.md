# What to do at twice the sustainable load

## The problem

With 1,024 connections, an overload waits in the clients' pools and the cluster runs at its peak. With 16,000, every one of
them has a request inside the cluster. Throughput then fell, transactions held their leases for longer, and some waits for a
lease ran out.

## Options

8 nodes on 12 cores of a busy machine, offered 40,000 updates a second. One run of each, 4 s long, so the first column shows
the noise.

| Connections | 1,024 | 8,000 | 16,000 | Renewal p99 at 16,000 |
|---|--:|--:|--:|--:|
| No limit | 21,500 and 24,600 | 23,000 | 12,900 and 19,200 | 121 and 75 ms |
| 256 places for new work at each gateway | 24,700 | 24,900 | 19,100, with 7,065 refusals | 57 ms |

- **Refuse everything over a short delay.** Not built. A refusal costs a client round trip, which is two fifths of a request
  here, so refusing half of the traffic would take much of what it was meant to save. pgbench also ends a client at its
  first `53000`, and a small pool on a slow machine must never see one.
- **Count requests in flight.** A request that waits for a lease, or for a paused owner, looks the same as one that is
  slow. 10,000 waiters would shut the gateway. So a place is taken back after 30 to 60 ms.

The first design had 256 places at each gateway, and took each back after 30 to 60 ms.

## When one owner is slow

Those runs were too short. For 12 to 16 s on an idle 32-core machine, with 2 million rows, 16,000 connections and 100,000 updates a second offered,
throughput swung between 3,500 and 47,000, where 2,048 connections kept 53,000. One core thread was full while the others were half
idle. Opening a moved tablet took up to 3.5 s, tablets were taken from a live node, and hundreds of leases expired.

The hot range moves, so some owner is always about to have too much. Once its answers took over 60 ms, every place was taken back
unanswered, and all 16,000 requests piled onto it. That slowed the moves that would have relieved it. The limit vanished just when it
was needed.

Each owner now has its own places at each gateway. A place is taken back only when a probe, which queues at the owner as any request
does, has overtaken its request (`875705a`). One run of each, without joins, on 4 million rows:

| Nodes' cores | Places; least round | Peak, 2,048 connections | Connections; offered | A second | Of peak | Refused | Renewal p99 |
|--:|---|--:|---|--:|--:|--:|--:|
| 32, shared with the generators | **128; 15 ms** | 56,800 and 54,900 | 20,000; 110,000 | 57,000 | 100% | 0 | 18 ms |
| 16 of their own | **128; 15 ms** | 40,700 | 16,000; 90,000 | 35,900 | 88% | 0 | 40 ms |
| 16 of their own | 64; 60 ms | 38,600 | 16,000; 90,000 | 35,000 | 91% | 52,700 | 35 ms |

The runs lasted 10 to 15 s. No answer was wrong and no long lease was lost. The eight nodes took 3.2 to 4.0 GB together, against 2.4 to
3.2 at the peak, with a brief 4.6 GB at the start and 5.6 GB just after the first run. The first row used two assistants, and other
changes to the transport landed between the collapse and these runs. Before those changes, 24 to 128 places gave 44,000 to
60,000 in six of seven periods of 3 s, and 11,000 in one with refusals switched off. The first design's rule then gave 59,000 for a last
period, so it is the collapse that the probe prevents, and it adds no speed.

## Why we chose

New work queues for a place, and holders of leases never do. Only lines that have been long for a second refuse, and only while
answers are coming back. We kept the larger setting, since the smaller lets waiters for a lease in at only 500 a second.

**The excess is hardly refused.** The last row refused about 2% of what was offered, and the others nothing. The rest waited in the
clients' pools. We think that the crowd then stands in the session threads' own queues, where the probe does not wait. Refusing all of it
would about double those threads' round trips, so it cannot go together with keeping the throughput; that is argued, not measured.

A tablet that does not answer can fill its owner's places. Its neighbours on that node then get 128 requests from each gateway
in half a second, at worst.
