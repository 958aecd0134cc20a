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

## Its gain is not measured

We meant to time it beside the plain build of `96cf3d05`, and allowed its build 13 minutes on 32 Zen 3 cores. We had guessed 10. The instrumented build took 8, beside
two other builds at low priority for the first 6. Training passed, and the second build was still compiling when the time ran out.
On a busy machine with eight jobs, `dist/release.sh` did run to its end for an earlier commit, in 22 minutes and 90 of processor time.

So the figures above are all that we have, and they are not this recipe's. Allow 20 minutes, then give both programs to `scripts/measure` in turn, with one `--generator`.
