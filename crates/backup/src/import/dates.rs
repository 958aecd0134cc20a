//! Refuses to guess whether a file's 01/02/2027 is in January.

use anyhow::{Result, bail};
use lg_value::DateOrder::{Dmy, Mdy};
use lg_value::{Context, Type, Value};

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
        let item = if let Type::Array(item) = ty { item } else { ty };
        if matches!(self, DateOrder::Certain)
            || !matches!(item, Type::Date | Type::Timestamp | Type::TimestampTz)
        {
            return Ok(());
        }
        let read = |order| Value::read(field, false, ty, &Context { order, ..Context::default() });
        let text = || format!("{:.200}", String::from_utf8_lossy(field));
        match (read(Mdy), read(Dmy)) {
            (Err(_), Ok(_)) => bail!("the date {:?} does not begin with a month: give --date-order", text()),
            (Ok(_), Err(_)) => *self = DateOrder::Certain,
            (Ok(one), Ok(other)) if one != other && matches!(self, DateOrder::Unknown) => {
                *self = DateOrder::Doubtful(text())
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
