//! The PostgreSQL protocol, the catalog and point statements.
