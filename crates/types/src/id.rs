//! Names for nodes, tables, tablets and requests.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

id! {
    /// A node, from 1 to [`NodeId::MAX`]. It fits in the low bits of a [`Timestamp`].
    NodeId(u16), "{}"
}
id! {
    /// One cluster, from its founding on. Random, since several may have the same secrets.
    ClusterId(u64), "{:016x}"
}
id! {
    /// One run of a node's process. Random, so that a restart on an old disk cannot reuse it.
    BootId(u64), "{:016x}"
}
id! {
    /// The storage of one table or index. Random, and never reused.
    TableId(u64), "{:016x}"
}
id! {
    /// One key range of a table, with its own owner and log. Random; a split makes two new ones.
    TabletId(u64), "{:016x}"
}
id! {
    /// Counts a tablet's owners. Stores refuse the appends of a sealed epoch.
    Epoch(u64), "{}"
}
id! {
    /// A transaction: a reading of its gateway's clock, so it names the gateway and orders by age.
    TxnId(Timestamp), "{}"
}
id! {
    /// One attempt to save something, kept across retries so that it never applies twice.
    RequestId(Timestamp), "{}"
}

impl NodeId {
    pub const BITS: u32 = 12;
    pub const MAX: NodeId = NodeId((1 << Self::BITS) - 1);
}

impl TableId {
    /// The table that describes the others.
    pub const CATALOG: TableId = TableId(1);
}
