//! What a table declares that changes no row, and only decides which later definitions are legal.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// By the column's position. Releases up to 0.2.0 kept none of this, so what is missing is unknown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labels {
    /// Of the `NOT NULL` constraints that were given one.
    pub not_null_names: BTreeMap<usize, String>,
    pub collations: BTreeMap<usize, Collation>,
}

/// All of these order text by its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Collation {
    Default,
    C,
    Posix,
    UcsBasic,
}

impl Labels {
    /// The column whose `NOT NULL` has this name.
    pub fn not_null_named(&self, name: &str) -> Option<usize> {
        self.not_null_names.iter().find(|(_, own)| *own == name).map(|(position, _)| *position)
    }
}

impl Collation {
    pub fn named(name: &str) -> Option<Collation> {
        use Collation::*;
        [Default, C, Posix, UcsBasic].into_iter().find(|own| own.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Collation::Default => "default",
            Collation::C => "C",
            Collation::Posix => "POSIX",
            Collation::UcsBasic => "ucs_basic",
        }
    }
}
