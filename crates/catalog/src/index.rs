//! A secondary index: what it is sorted by, what else it holds, and which rows it lists.

use std::collections::BTreeSet;

use lg_types::{Result, TableId, error};
use lg_value::key::Order;
use lg_value::{Type, quote_identifier};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Definition, Oid, Part, Table, is_default};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    /// Where its entries are.
    pub id: TableId,
    pub keys: Vec<IndexKey>,
    pub kind: IndexKind,
    /// Positions of the columns that its entries hold without being sorted by them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub included: Vec<usize>,
    /// Only rows that pass this have an entry. It names columns as a check does.
    #[serde(default, skip_serializing_if = "is_default")]
    pub predicate: Option<Definition>,
    /// `NULLS NOT DISTINCT`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub nulls_clash: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexKey {
    pub value: Indexed,
    #[serde(default, skip_serializing_if = "is_default")]
    pub order: Order,
    #[serde(default, skip_serializing_if = "is_default")]
    pub class: Option<PatternClass>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Indexed {
    Column(usize),
    /// `name` is what the index's own column is called.
    Computed {
        name: String,
        ty: Type,
        definition: Definition,
    },
}

/// An operator class that orders text by its bytes, as every index here does. Clients read it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PatternClass {
    Text,
    Varchar,
    Bpchar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKind {
    Plain,
    Unique,
    /// Unique, and declared as a constraint of the same name.
    Constraint,
}

impl PatternClass {
    pub const ALL: [PatternClass; 3] = [PatternClass::Text, PatternClass::Varchar, PatternClass::Bpchar];

    pub fn name(self) -> &'static str {
        ["text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"][self as usize]
    }

    pub fn check_accepts(self, ty: &Type) -> Result<()> {
        match (self, ty) {
            (_, Type::Text | Type::Varchar(_)) | (PatternClass::Bpchar, Type::Char(_) | Type::Padded) => {
                Ok(())
            }
            _ => Err(error!(
                DATATYPE_MISMATCH,
                "operator class \"{}\" does not accept data type {}",
                self.name(),
                ty.base()
            )),
        }
    }
}

impl Index {
    /// Of all rows, by rising columns.
    pub fn new(oid: Oid, name: String, id: TableId, columns: Vec<usize>, kind: IndexKind) -> Index {
        let key = |column| IndexKey { value: Indexed::Column(column), order: Order::default(), class: None };
        let keys = columns.into_iter().map(key).collect();
        Index { oid, name, id, keys, kind, included: Vec::new(), predicate: None, nulls_clash: false }
    }

    pub fn is_unique(&self) -> bool {
        self.kind != IndexKind::Plain
    }

    /// The positions of its keys, if each is a column and it lists every row.
    pub fn plain_columns(&self) -> Option<Vec<usize>> {
        self.keys.iter().map(|key| key.column().filter(|_| self.predicate.is_none())).collect()
    }

    /// Those of its computed keys, and its predicate.
    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.keys.iter().filter_map(IndexKey::definition).chain(&self.predicate)
    }

    /// The columns that [`Index::definitions`] name.
    pub fn columns_computed_from(&self) -> impl Iterator<Item = usize> {
        let parts = self.definitions().flat_map(|definition| &definition.parts);
        parts.filter_map(|part| if let Part::Column(position) = part { Some(*position) } else { None })
    }

    /// All that a row's entry depends on, besides the row's key.
    pub fn columns_read(&self) -> BTreeSet<usize> {
        let stored = self.keys.iter().filter_map(IndexKey::column).chain(self.included.iter().copied());
        stored.chain(self.columns_computed_from()).collect()
    }

    /// Whether the two would have the same entries.
    pub fn is_like(&self, other: &Index) -> bool {
        *self == Index { oid: self.oid, name: self.name.clone(), id: self.id, ..other.clone() }
    }
}

impl IndexKey {
    pub fn column(&self) -> Option<usize> {
        if let Indexed::Column(position) = self.value { Some(position) } else { None }
    }

    pub fn definition(&self) -> Option<&Definition> {
        if let Indexed::Computed { definition, .. } = &self.value { Some(definition) } else { None }
    }

    pub fn name<'a>(&'a self, table: &'a Table) -> &'a str {
        match &self.value {
            Indexed::Column(position) => &table.columns[*position].name,
            Indexed::Computed { name, .. } => name,
        }
    }

    pub fn ty<'a>(&'a self, table: &'a Table) -> &'a Type {
        match &self.value {
            Indexed::Column(position) => &table.columns[*position].ty,
            Indexed::Computed { ty, .. } => ty,
        }
    }

    /// Without its order or class.
    pub fn sql(&self, catalog: &Catalog, table: &Table) -> String {
        match self.definition() {
            Some(definition) => definition.sql_in(catalog, Some(table)),
            None => quote_identifier(self.name(table)),
        }
    }
}
