# Past the peak: shorter queues, prompt refusals, and an ill owner

## The problem

`lab run overload --packets 16000 --size 500000 --seconds 4` missed its limits: admitted updates had a p99 of 0.6 to 0.9 s, and refusals of 1 to 5 s.
All runs here are of quick builds at real-time priority, with their data on a tmpfs, on a host at a load of 100 to 290. The peak's own trial gave 5,700 to 8,200 updates a second,
since spreading the hot range takes up part of it. So rates say more than shares of it.

## Where the packets and the time went

We read each socket's counters and each link's queue. Only the outbound links were full.

| Packets a second that a machine sends | At the peak | At twice the peak |
|---|--:|--:|
| Answers to clients | 5,200 | 5,200 |
| **Bare acknowledgements to clients** | 800 | **3,300** |
| Data to other nodes, about 5 MB | 7,900 | 6,200 |
| Bare acknowledgements to them | 1,250 | 1,250 |
| Sent again | 8 | 8 |

No work was done twice. But admitting less does not shorten this queue at first, since messages then share fewer packets. So each line took its cuts for futile, and bore 30 ms more than its 20.
A commit then took 50 ms, against 24 at the peak. Past 40 ms TCP acknowledges a statement by itself, and the next one too, which took a fifth of the link. Keys were held twice as long, and waits for those made most of the slowest 1%.

Refusals were paced by their gateway's admissions, so the gateway with the fullest link told its clients last.

## Options

One run each, with two figures for twice and five times the peak. Times are p99 in ms.

| | Of the peak, % | Updates a second | Admitted | Refusals |
|---|--:|--:|--:|--:|
| As it was | 95; 93 | 6,220; 6,100 | 565; 926 | 1,016; 4,030 |
| The same | 99; 98 | 5,920; 5,850 | 684; 614 | 1,294; 1,425 |
| Refusals within 0.8 s, and spaced writes | 89; 87 | 6,690; 6,480 | 545; 553 | 836; 897 |
| Always aiming at 6 ms, and bearing 5 more | 97; 91 | 6,210; 5,860 | 259; 279 | 881; 885 |
| That, with spaced writes | 124; 98 | 7,140; 5,600 | 261; 274 | 877; 885 |
| Strict while refusing: 6 ms, and a line of 5 | 80; 76 | 5,150; 4,890 | 117; 178 | 881; 881 |
| 11 ms, and a line of 5 | 78; 73 | 5,980; 5,580 | 130; 175 | 872; 877 |
| 14 ms, and a line of 10 | 89; 86 | 6,720; 6,510 | 201; 247 | 877; 885 |
| 12 ms and the usual line, while 80% of the best rate is left | 88; 82 | 6,520; 6,130 | 185; 148 | 889; 885 |
| The same, while 90% is left | 92; 90 | 6,450; 6,300 | 198; 259 | 893; 889 |
| With 80%, and all of a line's shortest probe taken for its path | 107; 103 | 6,320; 6,070 | 430; 328 | 897; 893 |
| The same, on the host's disk | 76; 75 | 6,140; 6,040 | 297; 305 | 893; 893 |
| **As it stands: 13 ms, while 90% is left** | 100; 93 | 6,240; 5,820 | 236; 254 | 897; 893 |
| The same | 104; 103 | 6,290; 6,190 | 297; 301 | 897; 893 |

Only the last four rows have the changes for an ill owner. Renewals' p99 stayed under 140 ms, and no lease was lost.

- **Strict only while refusals queue up.** A lower target at all times would slow a cluster below its peak wherever delay varies by itself. And 50 machines do more the longer their queues are, so a gateway stops
  being strict when its admissions fall under 90% of their best in this overload.
- **Spaced writes: not kept.** A link waited up to 4 ms between small writes while its path had a queue. That saved a tenth of the nodes' packets or so, since they already held 850 bytes on average. The gain in updates was within the noise, and the code lay on every message's path.
- **A shorter line** gained nothing, and in the model refused clients that leave down to a pool of 123, under the 128 that are never refused. A target of 12 ms left 126, so it is 13.
- **Refusals are told within 0.85 s** if that takes at most one for two admissions. A larger crowd is told as before, since telling it sooner [once left 26% of the peak](admission-by-delay.md#refusing-costs).

## One ill owner

In the model of `admission/tests.rs`, 2,048 connections use eight owners. One of those stalls for half of the time, and serves a tenth of what it is asked. The others could serve 40,000 a second.

| Each row adds to the last | A second | p99 | Why |
|---|--:|--:|---|
| As it was | 4,300 | 3.9 s | Every connection was in that owner's queue. Its probes went unanswered for a second and places lapsed, so nobody waited, and it passed for an owner that is away |
| Answers count even when nobody waits | 2,800 | 8.1 s | The connections now waited at their gateways, and none was refused |
| A long round is no break in an overload | 3,800 | 7.0 s | Its delay never stayed near the target for a second, which refusals waited for |
| A line that moves, but is a second long, is a queue | 21,800 | 0.3 s | Refusals were paced by the admissions that they held back |
| They are prompt while the gateway's own line is empty | 38,600 | 0.15 s | |

The last three rows are of the second 15 s. The first 15 s begin with a queue of 4 s at that owner, and end with 18,400.
That last rule holds only up to 512 waiters. Without the bound, 3,000 inserting through one starved node (`tests/promises/run.py --mix mob`) saved 1,140 rows, against 4,055 with the old build beside it. With it, one shorter run saved 11,537 against 7,004.

## What stands in the way

- **Refusals take an eighth of the link.** To tell 3,000 connections within a second takes 470 refusals a second at each gateway, of about four packets each. Short queues cost about as much again as the acknowledgements that they save.
  So the lab's 90% and its 200 ms pull against each other, and no run met both at both loads. `TCP_QUICKACK` off after a refusal should save one of the four, or 3% of the link; that is argued.
- A pool of under 128 at a gateway is never refused, so it still runs dry behind an ill owner until that is [set aside](../docs/slow-nodes.md).
- An owner's line whose first probes meet a long queue takes that for its path, and its size swings for some ten seconds.
