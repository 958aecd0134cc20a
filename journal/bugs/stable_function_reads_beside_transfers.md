# A STABLE function asked every node

A statement that called one took a snapshot of all tables, however little it read. One that only reads now [guesses first](../snapshots-by-node.md#a-guess-for-stable-functions).
The test of size counts its requests. The script checks that the guess shows no half of a transfer, and misses none that was acknowledged.
