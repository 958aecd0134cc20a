# The run at full size

## The question

One machine shows by counts that work does not grow with a table's tablets and files. It cannot hold a terabyte, and its nodes share their cores. So two things need many machines:

1. Can a history of 100 tablets, 6,000 segments and 5 GB of shards a node be loaded in a few minutes, and does the cluster stay healthy?
2. Is the main job's p99 on it within 1.2 times that of the same machines without it, also beside 32 joins and a migration?

The answer is wanted for 200 nodes, which we can have once, for about half an hour. Fifty with the same amounts on each node are the rehearsal.
