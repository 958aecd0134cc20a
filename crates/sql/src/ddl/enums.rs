//! An enum's labels.

use lg_catalog::{MAX_NAME_BYTES, Values};
use lg_syntax::ast::{EnumChange, Name};
use lg_types::{Error, Result, SqlState, error};
use lg_value::Labels;

use super::Editor;

/// They travel with each plan and layout that has the type.
const MAX_LABELS: usize = 2000;

fn check_new(labels: &Labels, label: &str) -> Result<()> {
    if lg_value::utf8(label.as_bytes())?.len() > MAX_NAME_BYTES {
        let error = Error::new(SqlState(*b"42602"), format!("invalid enum label \"{label}\""));
        return Err(error.with_detail(format!("Labels must be {MAX_NAME_BYTES} bytes or less.")));
    }
    labels
        .position(label)
        .map_or(Ok(()), |_| Err(error!(DUPLICATE_OBJECT, "enum label \"{label}\" already exists")))
}

fn insert(labels: &mut Labels, position: usize, label: &str) -> Result<()> {
    if labels.names().len() >= MAX_LABELS {
        return Err(error!(LIMIT_EXCEEDED, "an enum can have at most {MAX_LABELS} labels"));
    }
    check_new(labels, label).map(|()| labels.insert(position, label))
}

fn existing(labels: &Labels, label: &str) -> Result<usize> {
    labels
        .position(label)
        .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "\"{label}\" is not an existing enum label"))
}

impl Editor<'_> {
    pub(super) async fn create_enum(&mut self, name: &Name, written: &[String]) -> Result<()> {
        let mut labels = Labels::default();
        written.iter().enumerate().try_for_each(|(position, label)| insert(&mut labels, position, label))?;
        self.create_type(name, Values::Enum(labels)).await
    }

    pub(super) fn change_enum(&mut self, labels: &mut Labels, change: &EnumChange) -> Result<()> {
        match change {
            EnumChange::Add { label, if_not_exists: true, .. } if labels.position(label).is_some() => {
                check_new(labels, label).or_else(|exists| self.missing(exists, true))
            }
            EnumChange::Add { label, neighbour: Some(neighbour), after, .. } => {
                insert(labels, existing(labels, neighbour)? + usize::from(*after), label)
            }
            EnumChange::Add { label, .. } => {
                let count = labels.names().len();
                insert(labels, count, label)
            }
            EnumChange::Rename { label, to } => {
                let position = existing(labels, label)?;
                check_new(labels, to).map(|()| labels.rename(position, to))
            }
        }
    }
}
