//! SQL values, with PostgreSQL's operators, casts and encodings.
//!
//! Point statements, tablet owners and distributed queries all compute with this crate, so they agree.

mod cast;
mod change;
mod expr;
mod function;
pub mod key;
mod layout;
mod row;
mod text;
mod time;
mod types;
pub mod typing;
mod value;

pub use bigdecimal::BigDecimal;
pub use cast::Coercion;
pub use change::{Action, Change, ChangePlan, Conflict, Constraint, Outcome, Update, Write};
pub use expr::{Arithmetic, Comparison, Env, Expr, Inputs, Kind};
pub use function::Function;
pub use layout::{Column, Layout};
pub use row::{Field, Row, RowWriter};
pub use time::{Context, Zone};
pub use types::Type;
pub use value::{Interval, Value, ValueRef};
