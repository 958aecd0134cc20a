# Separate machines, after zones, sets and whole records

## The questions

One machine cannot answer these. It has one page cache, one disk and one clock, and its packets cost a tenth as much.

| Machines | Question |
|--:|---|
| 12 | Is every acknowledged write there after a real power cut of two nodes, of a zone, and of all? Records are now saved in one round, by direct writes |
| 12 and 50 | Do loads and rebuilds get faster with more nodes? Do new nodes fill? |
| 50 | How near is the peak to that of a bare program with the same messages, with and without routing? What does a join do to p99, and what holds the join back? |
| 200 | The same. How long does founding take? Do 50,000 updates a second go on beside joins while two nodes lose power? |
