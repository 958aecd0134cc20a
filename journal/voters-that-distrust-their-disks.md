# Voters that distrust their disks

A node may come back with an old or empty disk, and must then catch up before it votes. Raft has no such notion: a
voter that forgets an entry it acknowledged can help elect a leader that lacks it. A node cannot tell an old disk from
a current one, so whatever we do must happen at every start.

The options were argued, not measured.

| Option | Why not, or why |
|---|---|
| Rejoin as a new member after every restart, with (node, boot) as the Raft id | Raft's safety then needs no disk at all. But a cold start has no members left, so it needs a second protocol that founds a new group from the best disk, with its own races between founders. |
| Ask a majority of the others for their last entry, as Viewstamped Replication's recovery does | Unsafe without the leader among them. The old self acknowledged entry *e*, the three asked do not have it yet, one of them then completes its majority, and the restarted voter helps elect a leader without it. |
| **A floor** | One rule and two sources; openraft is unchanged. |

The floor is a vote and a log position. Raft does not start before there is one, and the node then votes for no log that
ends below it. The usual source is the node's own join: that entry was proposed after its start and committed without
it. The other is a poll of every voter, for when no leader can exist. An empty disk needs no rule of its own.

A consequence we like: the journal needs no repair logic. A damaged record ends the file, and what is left is an old disk.

## What went wrong

- `remove` during a cold start worked only through a voter. The node that took the command waited to be polled, and
  nobody polls a node that is not a voter. The test for it hung. Polls now carry the removals in both directions.
- With two voters lost, the first `remove` timed out and was forgotten, although the other voters had already stopped
  waiting on its word. The node that takes a `remove` now keeps asking until a leader answers.
- The whole-system simulator removed a voter and restarted the rest before it had been replaced. The cold start then
  waited for ever for a node that had exited. Polls now carry the removals in each log, and a removed voter keeps
  running until it has been replaced.
- In about one seed in 10,000 the longest log was a learner's. Every voter took it as its floor, so none could be
  elected, and the learner could not campaign. Only voters' logs set the floor now.

## Deltas, not commands

The first plan was the usual one: replicate commands, and have every voter run the placement rules. Then a new version
that places one tablet differently makes the voters diverge in the middle of a rolling upgrade, and placement cannot use
load, which only the leader knows. The log holds the leader's results instead, each valid for one version of the map.
The same deltas feed every node's cache.
