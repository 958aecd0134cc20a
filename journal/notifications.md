# LISTEN and NOTIFY

**A sender tells the listening nodes before its commit, and again after it. A node that hears only the first disconnects its listeners.**

Job queues sleep until they are notified, and look for work again when they connect. So a notification may be lost only together with the connection. Sending after the commit is not enough:
the sender's node may die between the two, and nobody would know.

## The shape

| Piece | Where | Job |
|---|---|---|
| The list | `catalog-store/src/listeners.rs` | One row for each database, of the nodes that have listeners |
| What is pending | `sql/src/notify/mod.rs` | A transaction's notifications and channels, which every mark puts back |
| The sender | `sql/src/notify/announce.rs` | Opens a stream to each listed node, on the `commit` lane |
| The audience | `sql/src/notify/audience.rs` | Passes notifications on in the order in which they were announced, and checks each second that it is still listed |

## Why none is lost without a sign

| If | Then |
|---|---|
| A node joins the list during a commit | It waits. The sender holds a shared lease on the list's gate, which its commit confirms |
| A listed node does not answer | The sender strikes it off before it commits. That node sees so, or cannot read the list for 30 s, and disconnects all its listeners |
| The sender dies, is declared down, or does not know its outcome | The stream ends without one, and the listeners of those channels are disconnected |
| A listed node has started again | It does not know the time on the list, refuses, and is struck off |

## The order of a commit

It joins the list, does all else that can wait, and announces last. A joining node waits for the gate in a session that no search for deadlocks sees, so whoever holds the gate must wait for no other transaction.
A cancel, a timeout or the client's leaving ends any of those steps. Only the final request cannot be ended.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Who is told? | The nodes on the list | All nodes, whose number would then set the cost. Or one hub, which needs fencing of its own when it moves |
| Store them? | No | Rows that a feed reads. That wakes a worker in 56 ms, and 300 idle readers cost 0.6 cores |
| A list for each channel? | For each database | Libraries that make a channel for each request would write the catalog's table for each |
| How is a silent node dropped? | In the list | By the map's verdict, which a node that is soon up again may never see |
| Is the gate the list's own row? | No | That would save a round. But a sender could then strike nobody off, since it and others hold the row |

The goal was 10 ms at p99 with 1,000 listeners. It has not been timed.
