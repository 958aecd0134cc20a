# Journal

One file for each key design decision: the problem and how we knew, the options with their numbers, what
failed, and why we chose as we did. Unlike `docs/`, it keeps old figures and wrong guesses. Start with
[fencing-and-credits.md](fencing-and-credits.md), which gives the two ideas that the rest follow from.

A caution on the 32-core machine that several entries name: it was shared with builds, and a stray `taskset` confined
some of that work to 12 of its cores for most of an afternoon. Where an entry gives a load average, trust only its ratios.
