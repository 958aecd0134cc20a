//! A tablet's versioned rows: memtables, segments and scans.
