//! Immutable erasure-coded Parquet segments.
