//! Raft voters, placement and failure detection.
