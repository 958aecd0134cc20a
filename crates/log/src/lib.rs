//! A tablet's coded log, as its owner writes and recovers it.
