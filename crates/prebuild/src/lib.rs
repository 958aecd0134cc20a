//! Holds every third-party crate while the others are being written.
