# A scrub with a period

## The problem

Stores scrubbed at a fixed 20 MiB/s. So the time for which [rot stayed unknown](bugs/rot_unknown_until_read.md) grew with the data, by 15 hours a TiB.
Nothing showed that time, and a scrub that hung on one file left `status` healthy for good.

## What was chosen

A pass still goes through the files in order, at 20 MiB/s or more. Before each file it divides the time to its deadline by the chunks that are left, and
pauses for half of that. A pass has a third of the period and a rest a twelfth, so two checks of a file are three quarters of the period apart at most.

A store keeps one time: the start of its last whole pass. Every file has been checked or written since. It is saved as a date in the name of an empty file,
beside the position of the running pass. A week is the default because the usual speed then serves up to 3.8 TiB a node; with a day, 10 TiB would need 360 MiB/s without end.

| Option | Why not |
|---|---|
| A setting for the rate | The operator would have to raise it as data grows, and nothing would say when |
| A time for each file | It shows ages half as high, but needs a write for each check, or a table that can itself rot or find the disk full |
| The cluster's time in place of the date | It stands still while the cluster is down, when disks rot too, and leaps by days at a restore |
| The date while the node runs | A step of the clock would make `status` unhealthy. Dates only bridge a restart, and one that went backwards makes the scrub due at once |
| Spreading a pass over the whole period | Small stores find rot within a minute or two today, and would take days |
| `scrub` starts the pass again | Repeated commands would keep it from the last files. The running pass ends at full speed, and a new one follows |

These were weighed, not built, and the figures are computed. What a scrub at full speed costs the main job has not been measured.

A store that comes from 0.3.0 has no date, and counts from its first start. Calling it overdue would have every upgrade read every disk at full speed.
