//! The lock table, free of I/O.
