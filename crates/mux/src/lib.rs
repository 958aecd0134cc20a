//! The one connection between two nodes: lanes, credits and calls.
