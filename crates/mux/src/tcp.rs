//! The real network.
#![allow(unused)]
use lg_types::NodeId;
use crate::{Credentials, Net};

impl Net {
    /// Starts a node's transport on the current runtime.
    pub fn listen(id: NodeId, listener: tokio::net::TcpListener, credentials: &Credentials) -> Net { todo!() }
    /// A transport for a process that has no id yet. It can only dial, and takes whichever node
    /// answers at an address: `set_address(NodeId(1), seed)`, then `call(NodeId(1), ..)`.
    pub fn guest(credentials: &Credentials) -> Net { todo!() }
}
