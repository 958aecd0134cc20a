//! What the catalog stores as one row: a table with all its parts, a view, a sequence, a type, a routine, an extension, a schema,
//! a database or a role.
//!
//! Fields and variants are stored under their names (docs/formats/catalog.md), so none may be renamed. A new field
//! has `#[serde(default, skip_serializing_if = "is_default")]`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_types::TableId;
use lg_value::Type;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::{
    Access, Catalog, Check, Collation, Column, Comments, Database, Definition, Extension, FullName, Oid,
    Publication, Role, Routine, Schema, Table, UserType, is_default,
};

/// `==` tells whether two are the very same. [`Entry::is_like`] compares what they say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Table(Arc<Table>),
    View(Arc<View>),
    Sequence(Arc<Sequence>),
    Role(Arc<Role>),
    UserType(Arc<UserType>),
    Extension(Arc<Extension>),
    Schema(Arc<Schema>),
    Database(Arc<Database>),
    Routine(Arc<Routine>),
    Publication(Arc<Publication>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct View {
    pub oid: Oid,
    pub name: FullName,
    /// Its output is `columns`.
    pub query: Definition,
    pub columns: Vec<(String, Type)>,
    /// By the column's position, where one is known. Clients read it back.
    #[serde(default, skip_serializing_if = "is_default")]
    pub collations: BTreeMap<usize, Collation>,
    pub access: Access,
    /// How often its query was replaced.
    pub version: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sequence {
    pub oid: Oid,
    pub name: FullName,
    pub ty: Type,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    /// How many values a session takes at a time.
    pub cache: i64,
    /// Names the row that counts. A restart takes a new one, which begins at `first`.
    pub counter: u64,
    pub first: i64,
    /// The table and the column position that it is dropped with.
    pub owned_by: Option<(Oid, usize)>,
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

impl View {
    /// The tables and views that its query reads, each once.
    pub fn reads(&self, catalog: &Catalog) -> BTreeSet<FullName> {
        self.query.reads().filter_map(|read| catalog.name_of(read.relation)).collect()
    }
}

impl Sequence {
    /// As `CREATE SEQUENCE` makes it, but for its owner and its counter.
    pub fn new(oid: Oid, name: FullName, ty: Type) -> Sequence {
        let (owned_by, access, comments) = Default::default();
        Sequence {
            oid,
            name,
            ty,
            start: 1,
            increment: 1,
            min: 1,
            max: i64::MAX,
            cache: 1,
            counter: 0,
            first: 1,
            owned_by,
            access,
            comments,
        }
    }
}

/// Evaluates `$then` with the definition inside, whatever its kind.
macro_rules! of_any {
    ($entry:expr, $own:ident => $then:expr) => {
        match $entry {
            Entry::Table($own) => $then,
            Entry::View($own) => $then,
            Entry::Sequence($own) => $then,
            Entry::Role($own) => $then,
            Entry::UserType($own) => $then,
            Entry::Extension($own) => $then,
            Entry::Schema($own) => $then,
            Entry::Database($own) => $then,
            Entry::Routine($own) => $then,
            Entry::Publication($own) => $then,
        }
    };
}

macro_rules! kinds {
    ($($kind:ident $getter:ident $noun:literal),*) => {
        $(impl From<$kind> for Entry {
            fn from(definition: $kind) -> Entry {
                Entry::$kind(Arc::new(definition))
            }
        })*

        impl Entry {
            $(pub fn $getter(&self) -> Option<&Arc<$kind>> {
                if let Entry::$kind(own) = self { Some(own) } else { None }
            })*

            /// For messages.
            pub fn kind(&self) -> &'static str {
                match self {
                    Entry::Table(own) if own.materialized.is_some() => "materialized view",
                    Entry::Routine(own) if own.is_procedure => "procedure",
                    $(Entry::$kind(_) => $noun,)*
                }
            }

            pub fn is_like(&self, other: &Entry) -> bool {
                match (self, other) {
                    $((Entry::$kind(own), Entry::$kind(other)) => Arc::ptr_eq(own, other) || own == other,)*
                    _ => false,
                }
            }
        }
    };
}
kinds!(
    Table table "table", View view "view", Sequence sequence "sequence", Role role "role",
    UserType user_type "type", Extension extension "extension", Schema schema "schema", Database database "database",
    Routine routine "function", Publication publication "publication"
);

impl PartialEq for Entry {
    fn eq(&self, other: &Entry) -> bool {
        let address = |entry: &Entry| of_any!(entry, own => Arc::as_ptr(own).addr());
        address(self) == address(other)
    }
}

impl Entry {
    pub fn oid(&self) -> Oid {
        of_any!(self, own => own.oid)
    }

    pub fn name(&self) -> &str {
        of_any!(self, own => &own.name)
    }

    /// That of a view of either kind.
    pub fn query(&self) -> Option<&Definition> {
        self.view().map(|own| &own.query).or_else(|| Some(&self.table()?.materialized.as_ref()?.query))
    }

    pub fn comments(&self) -> &Comments {
        of_any!(self, own => &own.comments)
    }

    pub fn with_comments(mut self, comments: Comments) -> Entry {
        of_any!(&mut self, own => Arc::make_mut(own).comments = comments);
        self
    }

    pub fn with_name(mut self, name: FullName) -> Entry {
        match &mut self {
            Entry::Table(own) => Arc::make_mut(own).name = name,
            Entry::View(own) => Arc::make_mut(own).name = name,
            Entry::Sequence(own) => Arc::make_mut(own).name = name,
            Entry::UserType(own) => Arc::make_mut(own).name = name,
            Entry::Routine(own) => Arc::make_mut(own).name = name,
            Entry::Extension(own) => Arc::make_mut(own).name = name,
            Entry::Schema(own) => Arc::make_mut(own).name = name.local,
            Entry::Database(own) => Arc::make_mut(own).name = name.local,
            Entry::Role(own) => Arc::make_mut(own).name = name.local,
            Entry::Publication(own) => Arc::make_mut(own).name = name.local,
        }
        self
    }

    /// Who may use it, unless it is a role.
    pub fn access(&self) -> Option<&Access> {
        match self {
            Entry::Table(own) => Some(&own.access),
            Entry::View(own) => Some(&own.access),
            Entry::Sequence(own) => Some(&own.access),
            Entry::UserType(own) => Some(&own.access),
            Entry::Routine(own) => Some(&own.access),
            Entry::Extension(own) => Some(&own.access),
            Entry::Schema(own) => Some(&own.access),
            Entry::Database(own) => Some(&own.access),
            Entry::Publication(own) => Some(&own.access),
            Entry::Role(_) => None,
        }
    }

    /// A role stays as it is.
    pub fn with_access(&self, access: Access) -> Entry {
        match self {
            Entry::Table(own) => Table { access, ..Table::clone(own) }.into(),
            Entry::View(own) => View { access, ..View::clone(own) }.into(),
            Entry::Sequence(own) => Sequence { access, ..Sequence::clone(own) }.into(),
            Entry::UserType(own) => UserType { access, ..UserType::clone(own) }.into(),
            Entry::Routine(own) => Routine { access, ..Routine::clone(own) }.into(),
            Entry::Extension(own) => Extension { access, ..Extension::clone(own) }.into(),
            Entry::Schema(own) => Schema { access, ..Schema::clone(own) }.into(),
            Entry::Database(own) => Database { access, ..Database::clone(own) }.into(),
            Entry::Publication(own) => Publication { access, ..Publication::clone(own) }.into(),
            Entry::Role(_) => self.clone(),
        }
    }

    /// Where a table's rows are, and the entries of each of its indexes.
    pub fn storage(&self) -> impl Iterator<Item = TableId> {
        let tables = self.table().into_iter();
        tables.flat_map(|table| [table.id].into_iter().chain(table.indexes.iter().map(|index| index.id)))
    }

    /// The numbers of a table's indexes, constraints and triggers.
    pub fn parts(&self) -> impl Iterator<Item = Oid> {
        self.table().into_iter().flat_map(|table| {
            table
                .index_names()
                .map(|(oid, _)| oid)
                .chain(table.checks.iter().map(|check| check.oid))
                .chain(table.foreign_keys.iter().map(|key| key.oid))
                .chain(table.triggers.iter().map(|trigger| trigger.oid))
        })
    }

    /// The objects that it reads, names or belongs to.
    pub(crate) fn needs(&self) -> BTreeSet<Oid> {
        match self {
            Entry::Table(table) => {
                let parents = table.foreign_keys.iter().map(|key| key.parent);
                let indexed =
                    table.indexes.iter().flat_map(|index| index.definitions()).flat_map(Definition::objects);
                needs_of(&table.columns, &table.checks)
                    .chain(parents)
                    .chain(self.query().into_iter().flat_map(Definition::objects))
                    .chain(indexed)
                    .chain(table.triggers.iter().flat_map(crate::Trigger::needs))
                    .collect()
            }
            Entry::View(view) => {
                let enums = view.columns.iter().filter_map(|(_, ty)| ty.enumeration());
                view.query.objects().chain(enums.map(|own| own.oid)).collect()
            }
            Entry::UserType(own) if let Some(domain) = own.domain() => {
                needs_of(std::slice::from_ref(&domain.value), &domain.checks).collect()
            }
            Entry::UserType(own) => own.enums().collect(),
            Entry::Routine(routine) => routine.needs().collect(),
            Entry::Sequence(sequence) => sequence.owned_by.iter().map(|(table, _)| *table).collect(),
            Entry::Role(_)
            | Entry::Extension(_)
            | Entry::Schema(_)
            | Entry::Database(_)
            | Entry::Publication(_) => BTreeSet::new(),
        }
    }

    /// Roles do not count, so that a full catalog keeps nobody from changing a password.
    pub fn bytes(&self) -> usize {
        // A column takes far more in memory than it does stored.
        let columns = match self {
            Entry::Table(table) => size_of_val(&table.columns[..]),
            Entry::View(view) => size_of_val(&view.columns[..]),
            Entry::Role(_) => return 0,
            _ => 0,
        };
        columns + postcard::serialize_with_flavor(self, Size::default()).expect("counting bytes cannot fail")
    }
}

fn needs_of<'a>(columns: &'a [Column], checks: &'a [Check]) -> impl Iterator<Item = Oid> {
    let values = columns.iter().flat_map(|column| column.default.iter().chain(&column.generated));
    let definitions = values.chain(checks.iter().map(|check| &check.condition));
    definitions.flat_map(Definition::objects).chain(columns.iter().flat_map(Column::user_types))
}
