//! The control plane: who is in the cluster, and who owns each tablet.
//!
//! Five voters keep the map in a Raft log. Their leader alone plans changes, and spreads each one to
//! every node's cache. None of this lies on the path of a lease, a write or a query: while control is
//! down, tablets go on serving, and only takeovers, splits and joins wait.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | `plane` | every node | Requests to the leader |
//! | `identity`, `join` | every node | Which cluster its disk belongs to, and joining that one |
//! | `admin` | every node | Draining and removing nodes, and giving up what is lost |
//! | `releases` | every node | Rolling upgrades: who may join, and when the active version may rise |
//! | `feed` | every node | The cached map, and passing changes on |
//! | `copy` | every node | Its saved copy of the map, and finding the latest of all |
//! | `history` | every node | Whether a map descends from the last one that it saw |
//! | `witness`, `lateness` | every node | Watching three neighbours |
//! | `pace`, `withheld` | every node | Timing its own processor and disk |
//! | `report` | every node | Telling the leader of its tablets |
//! | `time` | every node | The pace of the hybrid clock |
//! | `vitals` | every node | What `status` says of clocks and journals |
//! | `outage` | voters | Watching the other zones |
//! | `raft` | voters | The log, elections, and distrust of one's own disk |
//! | `leader` | the leader | Commits, verdicts on dead and slow nodes, balancing, health, removal |
//! | `planner`, `placement` | the leader | The rules of the map |
//! | `sets`, `ledger` | the leader | Which stores share segments, and which shards may move between them |

mod admin;
mod brief;
mod copy;
mod delta;
mod feed;
mod history;
mod identity;
mod join;
mod lateness;
mod leader;
mod ledger;
mod link;
mod local;
mod outage;
mod pace;
mod packed;
mod pages;
mod placement;
mod plane;
mod planner;
mod protocol;
mod raft;
mod reach;
mod releases;
mod report;
mod room;
mod sets;
mod time;
mod unsettled;
mod vitals;
mod withheld;
mod witness;

pub use admin::AdminError;
pub use local::LocalCluster;
pub use placement::{GROUP_SIZE, MIN_NODES};
pub use plane::{Config, Exit, Plane};
pub use protocol::{Condition, MayStore};
#[cfg(feature = "fuzz")]
pub use raft::replays;
