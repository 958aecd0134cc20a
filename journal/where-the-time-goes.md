# Where the main job's time goes on 200 machines

## The questions

One machine has 8 nodes that share 32 cores, and there the cores are the limit. It cannot say what limits 200 nodes that each have cores to spare.

1. What do an update and a join wait for there, and how far is each from the least that the machines allow?
2. Which machines finish a join's phases last, and why?
3. What gives way first with 32 analysts, and with the tablets and segments of 40 TB?
