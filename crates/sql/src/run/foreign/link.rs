//! A foreign key with its two tables: how their values compare, and what its errors say.

use std::sync::Arc;

use lg_catalog::{Catalog, ForeignKey, Index, KeyAction, Table};
use lg_types::{Error, Key, Result, error};
use lg_value::{Coercion, Context, Type, Value};

use super::Event;
use crate::driver::Executor;
use crate::run::{Values, check_key_size, index};

pub struct Link {
    pub key: ForeignKey,
    pub child: Arc<Table>,
    pub parent: Arc<Table>,
}

/// Whether equal values of these types have equal keys as they are.
pub(super) fn are_encoded_alike(child: &Type, parent: &Type) -> bool {
    match (child, parent) {
        _ if child.oid() == parent.oid() || child.is_integer() && parent.is_integer() => true,
        (Type::Float4 | Type::Float8, Type::Float4 | Type::Float8) => true,
        (_, Type::Text | Type::Varchar(_)) => child.is_string(),
        _ => false,
    }
}

impl Link {
    /// `None` if it has been dropped.
    pub fn of(catalog: &Catalog, foreign_key: lg_catalog::Oid) -> Option<Link> {
        let (child, key) = catalog.foreign_key(foreign_key)?;
        Some(Link { key: key.clone(), child: child.clone(), parent: key.parent_in(catalog)?.clone() })
    }

    /// Of each column: in the child, and in the parent.
    pub(super) fn types(&self) -> impl Iterator<Item = (&Type, &Type)> {
        let pairs = self.key.columns.iter().zip(&self.key.parent_columns);
        pairs.map(|(&own, &theirs)| (&self.child.columns[own].ty, &self.parent.columns[theirs].ty))
    }

    pub fn check_types(&self) -> Result<()> {
        let is_time = |ty: &Type| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
        for (child, parent) in self.types().filter(|(child, parent)| !are_encoded_alike(child, parent)) {
            if is_time(child) && is_time(parent) {
                return Err(Error::unsupported(format_args!("a foreign key from {child} to {parent}")));
            } else if child.element().is_some() || !Coercion::Implicit.allows(child, parent) {
                let (name, child, parent) = (&self.key.name, child.base(), parent.base());
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "foreign key constraint \"{name}\" cannot be implemented"
                )
                .with_detail(format!("Its columns are of incompatible types: {child} and {parent}.")));
            }
        }
        Ok(())
    }

    /// A child's values, as its parent would have them.
    pub(super) fn as_parent(&self, values: &[Value]) -> Result<Values> {
        let convert =
            |(value, (child, parent)): (&Value, (&Type, &Type))| match are_encoded_alike(child, parent) {
                true => Ok(value.clone()),
                false => {
                    value.clone().cast(child, &parent.unlimited(), Coercion::Implicit, &Context::default())
                }
            };
        values.iter().zip(self.types()).map(convert).collect()
    }

    /// `None` if it refers to the primary key.
    pub(super) fn parent_index(&self) -> Option<&Index> {
        self.parent.indexes.iter().find(|index| index.oid == self.key.parent_key)
    }

    pub fn parent_storage(&self) -> lg_txn::Table {
        lg_txn::Table::new(self.parent.id, self.parent.version)
    }

    /// Where parents are found by their values: the table, or its unique index.
    pub(super) fn directory(&self) -> lg_txn::Table {
        self.parent_index().map_or(self.parent_storage(), |own| index::storage(own.id))
    }

    /// The key that a parent with these values has in [`Link::directory`].
    pub(super) fn address(&self, values: &[Value]) -> Option<Key> {
        let mut row = vec![Value::Null; self.parent.columns.len()];
        self.key.parent_columns.iter().zip(values).for_each(|(&at, value)| row[at].clone_from(value));
        match self.parent_index() {
            Some(index) => index::referenced_key(index, &row),
            None => (!values.iter().any(Value::is_null)).then(|| super::key_in(&row, &self.parent.key)),
        }
    }

    /// The same, for the parent that a child with these values needs, if there could be one.
    pub(super) fn address_for(&self, values: &[Value]) -> Result<Option<Key>> {
        Ok(self.address(&self.as_parent(values)?).filter(|key| check_key_size(key).is_ok()))
    }

    /// What a row of the child refers to, as a duty has it.
    pub(super) fn reference_in(&self, row: &[Value]) -> Result<Key> {
        Ok(lg_value::key::encode(&self.as_parent(&super::pick(row, &self.key.columns))?))
    }

    pub(super) fn action_on(&self, event: Event) -> KeyAction {
        match event {
            Event::ChildWritten => KeyAction::NoAction,
            Event::ParentDeleted => self.key.rules.on_delete,
            Event::ParentUpdated => self.key.rules.on_update,
        }
    }
}

impl Executor<'_> {
    /// For a child that has these values.
    pub(super) fn no_parent(&self, Link { key, child, parent }: &Link, values: &[Value]) -> Error {
        let detail = match values.iter().any(Value::is_null) {
            true => "MATCH FULL does not allow mixing of null and nonnull key values.".into(),
            false => format!(
                "{} is not present in table \"{}\".",
                self.show_key(child, &key.columns, values),
                parent.name
            ),
        };
        let (child, name) = (&child.name, &key.name);
        error!(
            FOREIGN_KEY_VIOLATION,
            "insert or update on table \"{child}\" violates foreign key constraint \"{name}\""
        )
        .with_detail(detail)
        .breaking(child, name)
    }

    /// For a parent that had these values.
    pub(super) fn still_referenced(
        &self,
        Link { key, child, parent }: &Link,
        action: KeyAction,
        values: &[Value],
    ) -> Error {
        let (shown, child, name) =
            (self.show_key(parent, &key.parent_columns, values), &child.name, &key.name);
        let start = format!("update or delete on table \"{}\" violates", parent.name);
        let end = format!("foreign key constraint \"{name}\" on table \"{child}\"");
        let (error, still) = match action {
            KeyAction::Restrict => (error!(RESTRICT_VIOLATION, "{start} RESTRICT setting of {end}"), ""),
            _ => (error!(FOREIGN_KEY_VIOLATION, "{start} {end}"), "still "),
        };
        error
            .with_detail(format!("{shown} is {still}referenced from table \"{child}\"."))
            .breaking(child, name)
    }

    fn show_key(&self, table: &Table, columns: &[usize], values: &[Value]) -> String {
        let context = self.session.present_context();
        let texts =
            columns.iter().zip(values).map(|(&at, value)| value.to_text(&table.columns[at].ty, &context));
        match self.may_show_rows(table) {
            true => format!("Key ({})=({})", table.names(columns), Vec::from_iter(texts).join(", ")),
            false => "Key".into(),
        }
    }
}
