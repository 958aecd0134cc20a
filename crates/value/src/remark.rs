//! What a commit tells the readers of a table's changes beyond each row's last state (journal/replication.md).
//!
//! A remark is one byte before a written row, so it passes through requests, logs and change segments as that row does.

use crate::Row;

/// No row format has these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Remark {
    /// The write deletes this row, which its own transaction had written, or whose key can be spelt in several ways.
    Transient = 0xff,
    /// The row has a unique value that another row had during its transaction.
    TakesValue = 0xfe,
    /// The row was inserted after its transaction had deleted another with its key.
    Refills = 0xfd,
}

impl Remark {
    pub const REFILLS_SINCE: lg_types::release::Version = 7;

    pub fn on(self, row: &Row) -> Row {
        Row([&[self as u8], &row.0[..]].concat().into())
    }

    pub fn of(written: &Option<Row>) -> Option<Remark> {
        let first = *written.as_ref()?.0.first()?;
        [Remark::Transient, Remark::TakesValue, Remark::Refills].into_iter().find(|&own| own as u8 == first)
    }

    /// The row that a write has, even if it deletes that.
    pub fn row(written: Option<Row>) -> Option<Row> {
        match Remark::of(&written) {
            Some(_) => Remark::row(Remark::behind(&written)),
            None => written,
        }
    }

    /// What follows the first remark. A transient row may have a second, [`Remark::Refills`].
    pub fn behind(written: &Option<Row>) -> Option<Row> {
        written.as_ref().map(|row| Row(row.0.slice(1..)))
    }

    /// What a write leaves at its key.
    pub fn strip(written: Option<Row>) -> Option<Row> {
        match Remark::of(&written) {
            None => written,
            Some(Remark::Transient) => None,
            Some(Remark::TakesValue | Remark::Refills) => Remark::row(written),
        }
    }
}
