# The tablet owner

## Steps instead of tasks

A task per request reads best, but costs a spawn, several wake-ups and often a timer, and its state must be checked
again after every `await`. A request here is a function that runs from the top each time that it is woken, and
either finishes or names what it waits for. Rechecking is then the only way to write it. This was argued, not
measured against tasks. In a profile of `FOR UPDATE` transactions, no function of the owner or the lock table took
more than 0.2% of the samples, and the kernel took 44%.

## Holes found before any test

- A token above the saved ceiling could reach a store in a record that is then dropped, and its fence would refuse
  the successor's tokens. So a grant waits for the ceiling, and a tablet idle for a second pays one more fsync.
- A new log starts with only the latest version of each unflushed row. After two takeovers an old snapshot would
  have read through to a segment and got a wrong answer. It now fails with `72000`.
- A deposed owner can hear "refused" from participants that have forgotten a commit, and wake a reader that was
  confirmed long ago. So a request that is woken by anything but a saved record asks for authority again.

## Bugs that tests found

| Found by | Bug | Fix |
|---|---|---|
| In-process test | Every split failed: stores took a half's log for a superseded one. | Name the parent as its origin. |
| In-process test | A split aborted slow transactions whose gateway was alive. We had guessed that an inherited prepare should be resolved at once. | It gets the full 2 s, unless its gateway is down. |
| Simulator, seed 7925 | An acknowledged write was lost. A tablet voted after it had said that its table could be dropped, and a missing participant counts as a refusal. | Retiring is logged, and refuses later prepares. |
| Wiping pairs of nodes | A log begun while one node was away had seven stores. Two more losses left five, and the owner waited for ever to save the handover that would have given it six. | Leave such a log by force. |
| The 10,000-lease pause | Some waiters were granted 4.2 s after expiry. We infer that their arrival split and moved the tablet, and each change renewed the dead holder's leases. | Planned changes pass on what is left of each term. |

The stranded log showed once in about 75 wipes. The simulator missed it because it repaired everything before it
demanded progress.

## Large commits

One transaction wrote a million rows of 110 bytes to one tablet, in one process, on a busy machine.

| | Commit | Owner's longest step | The same, prepared |
|---|---|---|---|
| A fence for each row | 6.8 s | 167 ms | 476 ms |
| Ranges, above 16,384 fences | 3.3 s | 89 ms | 129 ms |

We had sliced the owner's checking and applying, and expected that to be enough. The profile showed the stores
instead, each checking a million fences. Now the owner leases the free gaps too, under a new token, so a few ranges
fence them all. Other writers of those gaps wait for the commit. Encoding the record is still one step.

## Splitting for load

A cut must divide two successive windows of sampled keys, which rules out one hot key and plain rising keys. The
first rule split any tablet with over 500 requests a second and a third of its node's load. A hot range of 100,000
rows became 56 tablets on 8 nodes, and there were 107 changes of epoch in 25 s. The rule is now 1,000 and a half,
with rates smoothed over a second.

Tablets never merge. A hot range that follows rising keys so leaves small tablets behind it. Merging only idle
tablets would not help, since those still get a share of uniform traffic; and merging busy ones would let two
prepares with one identity meet at one tablet.

## Snapshots across moves

A successor has only the versions since the last flush. The simulator showed snapshots ending with no fault at all,
and a backup under the main job failed after 29 s. Putting off moves while a snapshot is pinned would stop all
balancing, since analysts always have one. Keeping the log untrimmed would slow every takeover. So a handover
carries each pinned snapshot as data: its list of segments and at most a memtable of rows.
