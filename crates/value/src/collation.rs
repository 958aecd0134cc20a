//! Collations, and how an expression gets one from its parts. All order text by its bytes, and differ only in their [`Letters`].

use lg_types::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::{Expr, Kind, Letters, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collation {
    /// The database's.
    Default,
    C,
    Posix,
    UcsBasic,
    CUtf8,
}

impl Collation {
    /// `None` if there is no such collation.
    pub fn named(name: &str) -> Result<Option<Collation>> {
        use Collation::*;
        let found = [Default, C, Posix, UcsBasic, CUtf8].into_iter().find(|own| own.name() == name);
        found.map(|own| own.letters(Letters::Ascii).check_active().map(|()| own)).transpose()
    }

    pub fn name(self) -> &'static str {
        match self {
            Collation::Default => "default",
            Collation::C => "C",
            Collation::Posix => "POSIX",
            Collation::UcsBasic => "ucs_basic",
            Collation::CUtf8 => "pg_c_utf8",
        }
    }

    fn letters(self, database: Letters) -> Letters {
        match self {
            Collation::Default => database,
            Collation::C | Collation::Posix | Collation::UcsBasic => Letters::Ascii,
            Collation::CUtf8 => Letters::Unicode,
        }
    }
}

/// An expression's collation, from the weakest. It counts only while a statement is bound.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Derived {
    /// From a constant, or a column that declares no other.
    #[default]
    Default,
    /// From a column of an early release, or a function of the session's, which may return a `name` in PostgreSQL.
    Unknown,
    /// From a column.
    Implicit(Collation),
    /// From columns that disagree.
    Conflict,
    /// From a `COLLATE` in the same expression.
    Explicit(Collation),
}

impl Derived {
    pub fn declared(collation: Option<Collation>) -> Derived {
        match collation {
            Some(Collation::Default) => Derived::Default,
            other => other.map_or(Derived::Unknown, Derived::Implicit),
        }
    }

    pub fn among<'a>(parts: impl IntoIterator<Item = &'a Expr>) -> Derived {
        parts.into_iter().map(|part| part.collation).fold(Derived::Default, Derived::merge)
    }

    /// That of a new expression.
    pub(crate) fn of(kind: &Kind, ty: &Type, args: &[Expr]) -> Derived {
        match (kind, args) {
            _ if !ty.is_collatable() => Derived::Default,
            _ if ty.holds(&Type::Name) && !args.iter().any(|arg| arg.ty.is_collatable()) => {
                Derived::Implicit(Collation::C)
            }
            (Kind::External(_), _) => Derived::Unknown,
            (Kind::Switch, [_, branches @ .., otherwise]) => {
                Derived::among(branches.iter().skip(1).step_by(2).chain([otherwise]))
            }
            _ => Derived::among(args),
        }
    }

    pub fn known(self) -> Option<Collation> {
        match self {
            Derived::Default => Some(Collation::Default),
            Derived::Implicit(collation) | Derived::Explicit(collation) => Some(collation),
            Derived::Unknown | Derived::Conflict => None,
        }
    }

    /// As the query around its own sees it.
    pub fn of_column(self) -> Derived {
        if let Derived::Explicit(collation) = self { Derived::declared(Some(collation)) } else { self }
    }

    pub(crate) fn letters(self, database: Letters) -> Result<Letters> {
        // A database with the locale `C` may have such definitions from before version 6.
        if self == Derived::Conflict && database != Letters::Ascii {
            return Err(Error::new(SqlState(*b"42P22"), "could not determine which collation to use")
                .with_detail("Use the COLLATE clause to set the collation explicitly."));
        }
        Ok(self.known().map_or(database, |collation| collation.letters(database)))
    }

    fn merge(self, other: Derived) -> Derived {
        match (self, other) {
            (Derived::Default, stronger) | (stronger, Derived::Default) => stronger,
            (Derived::Unknown, stronger) | (stronger, Derived::Unknown) => stronger,
            (stronger @ Derived::Explicit(_), _) | (_, stronger @ Derived::Explicit(_)) => stronger,
            _ if self == other => self,
            _ => Derived::Conflict,
        }
    }
}

impl Type {
    pub fn is_collatable(&self) -> bool {
        self.element().unwrap_or(self).is_string()
    }
}

impl Expr {
    /// For a value that stands for another, which had this collation.
    pub fn collated(mut self, collation: Derived) -> Expr {
        if collation != Derived::Default && (self.ty.is_collatable() || self.ty == Type::Unknown) {
            self.collation = collation;
        }
        self
    }
}
