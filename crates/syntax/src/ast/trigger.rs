//! Statements that define triggers.

use lg_catalog::TriggerRule;

use super::{Name, Written};

#[derive(Clone, Debug, PartialEq)]
pub enum TriggerChange {
    Create(Box<CreateTrigger>),
    Rename(String),
    /// Nothing depends on a trigger, so `CASCADE` leaves no trace.
    Drop {
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTrigger {
    pub or_replace: bool,
    pub rule: TriggerRule,
    /// The list of `UPDATE OF`.
    pub columns: Vec<String>,
    /// Without its parentheses.
    pub condition: Option<Written>,
    pub function: Name,
}
