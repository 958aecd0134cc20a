//! A network inside one process, for tests and the simulator.
#![allow(unused)]
use std::time::Duration;
use lg_types::NodeId;
use crate::Net;

/// Works on tokio's paused clock, where a seed replays exactly. It needs no `set_address`.
#[derive(Clone)]
pub struct MemoryNetwork;

impl MemoryNetwork {
    /// Starts with no delay and no faults.
    pub fn new(seed: u64) -> MemoryNetwork { todo!() }
    /// Starts a node's transport on the current runtime. An earlier run of that node crashes.
    pub fn start(&self, node: NodeId) -> Net { todo!() }
    /// Ends the node's process: its connections break, and dials are refused.
    pub fn crash(&self, node: NodeId) { todo!() }
    /// Holds all of the node's traffic, as stopping its process would.
    pub fn pause(&self, node: NodeId) { todo!() }
    pub fn resume(&self, node: NodeId) { todo!() }
    /// Delays each write by a random time in this range, keeping each connection's order.
    pub fn set_delay(&self, min: Duration, max: Duration) { todo!() }
    /// Silently holds what `from` sends to `to`.
    pub fn block(&self, from: NodeId, to: NodeId) { todo!() }
    /// Blocks both directions between every node of one side and every node of the other.
    pub fn partition(&self, one: &[NodeId], other: &[NodeId]) { todo!() }
    /// Ends every block and partition.
    pub fn heal(&self) { todo!() }
    /// Resets the connection between two nodes, losing what is in flight.
    pub fn break_connection(&self, one: NodeId, other: NodeId) { todo!() }
}
