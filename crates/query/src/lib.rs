//! Distributed queries: fragments, scans and the exchange.
