# The shipped build

## The problem

No function of an update is large, and its threads [seem to wait for memory](one-driver.md#the-hot-path). Laying the code out by a profile should help such a program, and changes no source.

## The options

An earlier trial, on an older build, gave these for a saturated update's CPU. Most runs had one thread a node, and the profile came from the very job that was timed.

| Build | CPU | Runs | Cost |
|---|--:|--:|---|
| Fat link-time optimization (LTO), one codegen unit | −8% | 2 | A build of 29 minutes |
| Profile-guided optimization (PGO), one codegen unit | −12 to −20% | 6 | Two builds of about 10 minutes |
| Both | −18 to −26% | 4 | 17 minutes more |

`dist/optimize.sh` uses **PGO with thin LTO**, to avoid those 17 minutes. It trains on the main job, with and without joins, on `bench orders` and on a backup, so that
the profile does not take everything but one benchmark for cold code.

## The time that it takes

With one codegen unit, the instrumented build alone took 8 minutes on 32 Zen 3 cores, and all of it about 20. With Cargo's usual 16 units and a shorter training,
it took 472 s there: 218 for the instrumented build, 83 for the training and 171 for the last build. A plain release build took 207.
In each build the last crate, with the LTO, is the longest step, at 95 and 64 s.

We did not try an instrumented build without LTO. Cargo hashes that setting into every symbol's name, and a profile finds its functions by name.

## The profile had no nodes in it

The first timing showed no gain. These are three alternating saturated runs in the 1 Gbit/s lab, with 2 million shipments and 3,072 connections. Each program was its own generator.

| | Updates a second | The nodes' CPU for each, µs | The generator's |
|---|--:|--:|--:|
| Plain release | 48,700; 48,600; 54,400 | 399; 407; 378 | 131; 134; 127 |
| Shipped | 51,600; 50,400; 45,700 | 404; 410; 428 | 118; 125; 120 |

An instrumented process saves its counts as it exits, and `leasegrid down` kills. So only the generator and the other commands were in the profile, and the compiler took all
of a node's own code for cold. It gives no warning of that. The script now interrupts the nodes and waits for them, and fails if the profile has none of the tablets' code.

## With the nodes in the profile

This is `8e09a34f` at full size in the lab, with the plain build as the generator for both, in two alternating runs ([method](release-figures.md#before-040-the-main-job-at-full-size)).

| | Plain release | Shipped | Change in each pair |
|---|--:|--:|--:|
| Saturated, updates a second | 54,200; 58,800 | 65,800; 69,200 | +21%; +18% |
| The nodes' CPU for each, µs | 369; 339 | 298; 281 | −19%; −17% |
| 20,000 a second beside joins: p99, ms | 41; 38 | 34; 34 | −16%; −12% |
| The same, a join in s | 2.90; 2.28 | 1.91; 1.62 | −34%; −29% |
| 35,000 a second beside joins: p99, ms | 136 | 57; 55 | −58% |
| A join alone, s | 0.95; 0.92 | 0.90; 0.89 | −5%; −3% |

So the gain is what the earlier trial found for PGO. The training includes the main job, so other work may gain less.
The script ended within 655 s, with two plain release builds running beside it. The program has 124 MB, against 142.

## Optimizing the plain build too: not kept

A plain release leaves small functions out of line, so we tried two settings for `[profile.release]` on `80caa733`. The builds took turns three times in the 1 Gbit/s lab on a 32-core EPYC, with 4 million shipments and 0.5.0 as the generator.

| | 0.5.0 | Plain | Thin LTO | That, with one codegen unit |
|---|--:|--:|--:|--:|
| Saturated, thousands a second | 58.0; 58.7; 66.8 | 58.0; 61.0; 63.9 | 54.3; 64.3; 64.4 | 61.2; 67.7; 65.8 |
| CPU for each, µs | 352; 351; 311 | 355; 342; 322 | 366; 324; 321 | 333; 306; 316 |
| 40,000 a second, from 3 s after loading: p99, ms | 55; 222; 62 | 602; 221; 532 | 397; 113; 383 | 46; 39; 80 |
| A join then, s | 1.84; 1.76; 1.36 | 2.50; 1.74; 2.11 | 2.09; 1.77; 1.57 | 1.71; 1.35; 1.36 |
| The build, side by side, s | | 352 | 428 | 838 |

Thin LTO alone gains nothing sure. One codegen unit saves 2 to 11% of the CPU, but more than doubles every release build, and the shipped program gains more from its profile already.

The plain peak is level with 0.5.0's here, where an earlier run had it 6 to 11% lower. Its backlog after loading is longer, and we have no cause for that.
