//! The types that users define: enums, domains and composite types (journal/user-types.md).

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_types::{Error, SqlState, error};
use lg_value::{Enum, Fields, Labels, Type};
use serde::{Deserialize, Serialize};

use crate::{Access, Catalog, Check, Column, Comments, Entry, FullName, Oid, Space, Table, is_default};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UserType {
    /// The next is kept for its array.
    pub oid: Oid,
    pub name: FullName,
    pub values: Values,
    /// Everyone may use a type, so this only names its owner.
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
    /// For an enum, each old and new name of `RENAME VALUE`. They tell a renamed label from one that has got the place
    /// of another, after a rollback or a restore.
    #[serde(default, skip_serializing_if = "is_default")]
    pub renames: BTreeSet<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Values {
    Enum(Labels),
    Domain(Box<Domain>),
    /// The names and types of its fields. No table stores such a value.
    Composite(Vec<(String, Type)>),
}

/// Rules for another type's values. They apply where a value is stored or cast, and no [`Type`] shows them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Domain {
    /// What its checks call `VALUE`.
    pub value: Column,
    pub checks: Vec<Check>,
}

impl UserType {
    pub const RENAMES_SINCE: lg_types::release::Version = 7;

    /// Whether each value that both enums have is the same label in both, whatever it is called.
    pub fn has_labels_of(&self, other: &UserType) -> bool {
        let (Values::Enum(own), Values::Enum(others)) = (&self.values, &other.values) else { return false };
        let is_renamed = |from: &str, to: &str| {
            let mut names = BTreeSet::from([from]);
            let steps =
                || self.renames.iter().chain(&other.renames).flat_map(|(old, new)| [(old, new), (new, old)]);
            while let Some((_, next)) =
                steps().find(|(from, to)| names.contains(&***from) && !names.contains(&***to))
            {
                names.insert(next);
            }
            names.contains(to)
        };
        own.beside(others).all(|(own, other)| own == other || is_renamed(own, other))
    }

    /// What its values are computed as.
    pub fn ty(&self) -> Type {
        match &self.values {
            Values::Enum(labels) => Type::Enum(Arc::new(Enum {
                oid: self.oid,
                name: self.name.to_string(),
                labels: labels.clone(),
            })),
            Values::Domain(domain) => domain.value.ty.clone(),
            Values::Composite(fields) => Type::Record(Fields::named(fields.iter().cloned())),
        }
    }

    pub fn domain(&self) -> Option<&Domain> {
        if let Values::Domain(domain) = &self.values { Some(domain) } else { None }
    }

    pub fn fields(&self) -> Option<&[(String, Type)]> {
        if let Values::Composite(fields) = &self.values { Some(fields) } else { None }
    }

    /// Those that its fields have.
    pub fn enums(&self) -> impl Iterator<Item = Oid> {
        self.fields().into_iter().flatten().filter_map(|(_, ty)| Some(ty.enumeration()?.oid))
    }

    pub fn sql(&self, catalog: &Catalog) -> String {
        catalog.name_sql(Space::Types, &self.name)
    }
}

impl Domain {
    /// For a value that breaks a check of the domain `name`, or else its `NOT NULL`.
    pub fn violation(name: &str, check: Option<&str>) -> Error {
        match check {
            Some(check) => {
                error!(CHECK_VIOLATION, "value for domain {name} violates check constraint \"{check}\"")
            }
            None => error!(NOT_NULL_VIOLATION, "domain {name} does not allow null values"),
        }
    }

    /// The reverse of [`Domain::violation`]. Any node may raise that, and only its message travels.
    pub fn broken_in(Error { state, message, .. }: &Error) -> Option<(&str, Option<&str>)> {
        if *state == SqlState::NOT_NULL_VIOLATION {
            return Some((
                message.strip_prefix("domain ")?.strip_suffix(" does not allow null values")?,
                None,
            ));
        }
        let both =
            message.strip_prefix("value for domain ").filter(|_| *state == SqlState::CHECK_VIOLATION)?;
        let (name, check) = both.strip_suffix('"')?.split_once(" violates check constraint \"")?;
        Some((name, Some(check)))
    }

    /// What its checks are about: a table whose one column is `VALUE`.
    pub fn as_table(&self) -> Table {
        // As in PostgreSQL, the domain's own collation does not hold in its checks.
        let value = Column { collation: None, ..self.value.clone() };
        Table { columns: vec![value], ..Table::new(0, FullName::default()) }
    }
}

impl Catalog {
    pub fn type_numbered(&self, oid: Oid) -> Option<&Arc<UserType>> {
        self.entry(oid).and_then(Entry::user_type)
    }

    /// As [`Type::from_oid`], also for users' types and their arrays.
    pub fn type_from_oid(&self, oid: Oid) -> Option<Type> {
        let element = || self.type_numbered(oid.checked_sub(1)?).filter(|own| own.domain().is_none());
        Type::from_oid(oid)
            .or_else(|| Some(self.type_numbered(oid)?.ty()))
            .or_else(|| Some(element()?.ty().array()))
    }

    /// The domain `first`, and those that it is built on.
    pub fn domains(&self, first: Option<Oid>) -> impl Iterator<Item = (&UserType, &Domain)> {
        let find = |oid: Option<Oid>| self.type_numbered(oid?).and_then(|own| Some((&**own, own.domain()?)));
        std::iter::successors(find(first), move |(_, domain)| find(domain.value.domain))
    }

    /// A [`Type`] has a copy of its enum's name and labels. This gives it today's.
    pub fn refreshed(&self, ty: &Type) -> Type {
        match ty {
            Type::Enum(old)
                if let Some(own) = self.type_numbered(old.oid).filter(|own| own.domain().is_none()) =>
            {
                own.ty()
            }
            Type::Array(element) => self.refreshed(element).array(),
            Type::Record(fields) => {
                Type::Record(fields.retyped(fields.iter().map(|own| self.refreshed(own)).collect()))
            }
            _ => ty.clone(),
        }
    }
}
