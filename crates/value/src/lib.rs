//! SQL values, with PostgreSQL's operators, casts and encodings.
//!
//! Point statements, tablet owners and distributed queries all compute with this crate, so they agree.

mod change;
mod layout;
mod value;

pub use change::Change;
pub use layout::{Column, Layout, Row};
pub use value::{Interval, Type, Value};
