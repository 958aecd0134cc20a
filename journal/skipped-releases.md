# A skipped release changes no answer

A node writes its own version or the last release's. So a full stop that skipped a release raised the active version by itself, and with it the rules of time zones and the powers of members. No `finalize` could object.

The map now holds two versions. The active one says what is written, and goes straight to the newest. The finalized one says what clients see, and stays where it was. `finalize` looks for what the step would change before it lifts that.

We first thought of leaving the map's version low while nodes wrote a higher one. But the map's own encoding follows it, so the scans' ceiling would have gone unsaved while owners counted on it.

# New names wait for `finalize`

Each gate was a call that somebody had to remember, and 0.6.0 lacked a dozen. A version beside each of several hundred functions could be copied from its neighbour. So one file lists the last release's settings, functions and system tables, and anything else is new. It costs nothing once a cluster is finalized.
