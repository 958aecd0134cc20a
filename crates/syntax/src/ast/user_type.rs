//! Statements that define types and extensions.

use lg_catalog::{Catalog, Space, UserType};
use lg_value::missing;

use super::{ColumnDefinition, Constraint, Name, Written};

/// The word by which a statement names its object. `TYPE` will do for a domain.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ObjectKind {
    Type,
    Domain,
    Extension,
    Schema,
    Database,
    Publication,
}

/// A domain is written as a column is.
#[derive(Clone, Debug, PartialEq)]
pub struct CreateDomain {
    pub name: Name,
    pub value: ColumnDefinition,
    pub constraints: Vec<Constraint>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CreateExtension {
    pub name: String,
    pub if_not_exists: bool,
    pub schema: Option<String>,
    pub version: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeChange {
    Rename(String),
    SetSchema(String),
    /// `None` is the session's role.
    SetOwner(Option<String>),
    Enum(EnumChange),
    Domain(DomainChange),
}

#[derive(Clone, Debug, PartialEq)]
pub enum EnumChange {
    /// With no neighbour, it comes after all.
    Add {
        label: String,
        if_not_exists: bool,
        neighbour: Option<String>,
        after: bool,
    },
    Rename {
        label: String,
        to: String,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum DomainChange {
    Default(Option<Written>),
    NotNull(bool),
    AddConstraint(Constraint),
    DropConstraint { name: String, if_exists: bool },
}

impl Name {
    /// The user's type that it names. The built-in ones are searched first.
    pub fn user_type<'a>(&self, catalog: &'a Catalog) -> Option<&'a UserType> {
        let own = catalog
            .find(&catalog.search, Space::Types, &self.qualifier, &self.name)
            .ok()??
            .entry
            .user_type()?;
        (!self.bare().is_some_and(missing::is_type)).then_some(own)
    }
}
