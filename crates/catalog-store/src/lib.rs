//! The catalog as rows of an ordinary table (docs/formats/catalog.md), and each node's copy of it.
//!
//! `rows` lays out that table, and `format` turns its rows into definitions. `changes` saves a change, and finds those
//! that a copy lacks. `store` keeps a node's copy, for as long as `trust` allows. `spare` and `inventory`
//! are for when the table itself is lost.

mod archiving;
mod changes;
mod format;
mod inventory;
mod listeners;
mod older;
mod restoring;
mod rows;
mod slot;
mod spare;
mod spell;
mod store;
mod token_limit;
mod trust;
mod type_numbers;

pub use archiving::{Archiving, MissedStop, TOKEN_LEAD};
pub use changes::{check_size, read_version, save};
pub use inventory::{Inventory, Storage};
pub use listeners::Listeners;
pub use older::Upgrade;
pub use restoring::{Filled, Restoring};
pub use rows::{
    DEFINITION, INTACT, NUMBER, Section, TABLE, key_of, number_in, numbered_row, restore_row, row,
    setting_row,
};
pub use slot::{Shapes, Slot, Tail};
pub use spare::Spare;
pub use spell::rights_differ;
pub use store::{CHECK_TIMEOUT, Known, Store, bar_trust};
pub use token_limit::TokenLimit;
pub use trust::TRUST;
pub use type_numbers::reserve_type_numbers;
