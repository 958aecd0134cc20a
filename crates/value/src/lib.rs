//! SQL values, with PostgreSQL's operators, casts and encodings.
//!
//! Point statements, tablet owners and distributed queries all compute with this crate, so they agree.

mod arithmetic;
mod binary;
mod cast;
mod change;
mod collation;
mod cost;
mod enums;
mod expr;
mod function;
mod inet;
pub mod json;
pub mod key;
mod layout;
mod letters;
pub mod missing;
pub mod moments;
mod mutability;
mod numeric;
mod record;
mod regex;
mod remark;
mod row;
mod settle;
mod shared_plan;
mod size;
mod text;
mod time;
mod types;
pub mod typing;
mod unread;
mod value;
mod version;

pub use arithmetic::Arithmetic;
pub use bigdecimal::BigDecimal;
pub use cast::Coercion;
pub use change::{
    Action, Change, ChangePlan, Conflict, Constraint, Encoded, Outcome, Update, Write, duplicate_key,
};
pub use collation::{Collation, Derived};
pub use cost::Allowance;
pub use enums::{Enum, Labels};
pub use expr::{Comparison, Env, Expr, Inputs, Kind, catch, may_be_about_value};
pub use function::{Function, quote_identifier, quote_literal, truncation, whole_field};
pub use layout::{Column, Layout};
pub use letters::Letters;
pub use record::Fields;
pub use remark::Remark;
pub use row::{Field, Row, RowWriter};
pub use settle::Settled;
pub use shared_plan::SharedPlan;
pub use size::reserve_text;
pub use text::utf8;
pub use time::{Context, DateOrder, IntervalStyle, Tzdata, Zone};
pub use types::Type;
pub use unread::Unread;
pub use value::{Interval, Value, ValueRef};
pub use version::{check_released, follow_version_of, is_active};
