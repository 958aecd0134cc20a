# What a lost zone costs a large cluster

## The problem

On 50 machines with 5,300 tablets, writes through other zones took up to 7.8 s when a zone was lost, where 2 s are promised. Updates failed for half a minute after it returned.

A log that loses a zone keeps six of nine stores, so the leader had every surviving tablet reopen at once, beside the takeovers. On the zone's return all reopened again, those that had been written meanwhile with no limit at all.

## Regroups wait, and take turns

The leader starts no regroup and no balancing while tablets are being taken over, for up to 3 s. A log with under six stores still regroups at once.
The owner paces the rest (`crates/tablet/src/owner/regroup.rs`), since it also starts some by itself, which no limit at the leader would cover.
