//! The gateway: routing, transactions and renewals.
