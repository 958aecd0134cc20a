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

## Why we chose

New work queues for a place, and holders of leases never do. Only a line that has been long for a second refuses, and only
while answers are coming back. The costs: a burst of waiters enters a gateway at about 4,000 a second, and on a machine so
slow that most requests outlast their place, the limit does little.
