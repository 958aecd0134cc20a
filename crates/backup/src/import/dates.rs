//! Refuses to guess whether a file's 01/02/2027 is in January.

use anyhow::{Result, bail};
use lg_value::Type;

/// What one file's dates tell of their order.
#[derive(Clone, Default)]
pub(super) enum DateOrder {
    #[default]
    Unknown,
    /// The user has named it, or a date can only have its month first.
    Certain,
    /// With the first date that has two readings.
    Doubtful(String),
}

impl DateOrder {
    pub fn note(&mut self, field: &[u8], ty: &Type) -> Result<()> {
        if matches!(self, DateOrder::Certain)
            || !matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
        {
            return Ok(());
        }
        let text = str::from_utf8(field).unwrap_or_default().trim();
        let mut parts = text.splitn(3, ['/', '-', '.', ' ']);
        let mut number = || parts.next().filter(|part| part.len() <= 2)?.parse::<u8>().ok();
        match (number(), number()) {
            (Some(13..), Some(..=12)) => {
                bail!("the date {:?} does not begin with a month: give --date-order", format!("{text:.200}"))
            }
            (Some(_), Some(13..)) => *self = DateOrder::Certain,
            (Some(first), Some(second)) if first != second && matches!(self, DateOrder::Unknown) => {
                *self = DateOrder::Doubtful(format!("{text:.200}"));
            }
            _ => {}
        }
        Ok(())
    }

    /// At the end of the file.
    pub fn check(&self) -> Result<()> {
        match self {
            DateOrder::Doubtful(date) => {
                bail!("the date {date:?} may have its day or its month first: give --date-order dmy or mdy")
            }
            _ => Ok(()),
        }
    }
}
