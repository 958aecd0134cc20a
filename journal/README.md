# Journal

One file for each key design decision: the problem and how we knew, the options with their numbers, what
failed, and why we chose as we did. Unlike `docs/`, it keeps old figures and wrong guesses. Start with
[fencing-and-credits.md](fencing-and-credits.md), which gives the two ideas that the rest follow from.
