# When a scan goes round a store

A scan waited 60 s for a live store, or 5 s for a disk that finished nothing. A disk that took 1.5 s for each read met neither, and took a scan of 0.2 s past 40 s.
A rebuild moves four times the bytes, so it must stay rare when reads are late because the links are full. These options were argued, and only the last was built.

| Option | Verdict |
|---|---|
| A short fixed wait | On full links nearly every read would be rebuilt |
| A multiple of the other stores' times | A node mostly reads its own store, so it knows no others' |
| Rebuild one page as a probe | It is quick on a full link too |
| **Race after 250 ms, double the wait with each race, and take the rebuild's time as the wait if it wins** | Chosen. Needless races grow with the logarithm of the delay. Each answer also sets the wait to at least twice its time |

A store that is always slow still costs each read 250 ms, though a worker opens up to eight parts at once. Compaction and repair wait as before.
