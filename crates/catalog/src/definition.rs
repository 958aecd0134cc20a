//! A view's query, a check or a default, kept so that it goes on meaning what it meant when it was made.
//!
//! It is SQL text in which constants are fixed and `*` is spelt out, with a hole wherever it named an object.
//! [`Definition::sql`] fills the holes with today's names. Statements, `pg_get_viewdef` and backups all use
//! that one text, so they cannot disagree. journal/definitions.md has the alternatives.

use std::collections::{BTreeMap, BTreeSet};

use lg_value::{Type, Value, quote_identifier as quoted, quote_literal};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Entry, FullName, Oid, ROW_ID, Space, Table};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Definition {
    pub parts: Vec<Part>,
    /// The names of columns and `WITH` queries that a query relies on. Nothing may come to capture one.
    pub words: BTreeSet<String>,
    /// The query counts on how many columns its relations have, as with a `*` that cannot be spelt out.
    pub sealed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Text(String),
    /// In a check or a generated column: the position of one of its table's columns.
    Column(usize),
    /// The string of a `regclass` constant.
    Name(Oid),
    /// An item of `FROM`, with its alias.
    Read(Read),
    /// The name of a user's type.
    Type(Oid),
    /// The string of a constant of this enum, or of its array.
    Label(Oid, Value),
    /// The name of one of this extension's functions.
    Function(Oid, String),
    /// The name of a user's function.
    Routine(Oid),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Read {
    pub relation: Oid,
    /// What the query calls it.
    pub alias: String,
    /// The position of each column that it had, and what the query calls that.
    pub columns: Vec<(usize, String)>,
    /// The positions of the columns that the query uses.
    pub used: BTreeSet<usize>,
    /// The primary key, if the query groups by it and shows other columns.
    pub key: Option<Oid>,
}

impl Definition {
    /// Text that names no object.
    pub fn text(sql: impl Into<String>) -> Definition {
        Definition { parts: vec![Part::Text(sql.into())], ..Definition::default() }
    }

    /// The default of a serial or identity column.
    pub fn next_value_of(sequence: Oid) -> Definition {
        let parts =
            vec![Part::Text("nextval(".into()), Part::Name(sequence), Part::Text("::regclass)".into())];
        Definition { parts, ..Definition::default() }
    }

    /// SQL that has this meaning in `catalog`. For a check, use [`crate::Check::sql`].
    pub fn sql(&self, catalog: &Catalog) -> String {
        self.sql_in(catalog, None)
    }

    /// `table` has the columns that it names.
    pub fn sql_in(&self, catalog: &Catalog, table: Option<&Table>) -> String {
        self.spelt_parts(catalog, table).collect()
    }

    pub fn spelt_parts(&self, catalog: &Catalog, table: Option<&Table>) -> impl Iterator<Item = String> {
        let mut newcomers = Newcomers::default();
        let spell = move |part: &Part| match part {
            Part::Text(text) => text.clone(),
            Part::Column(position) => quoted(&table.expect("a check has a table").columns[*position].name),
            Part::Name(oid) => quote_literal(&catalog.relation_sql(&name_in(catalog, *oid))),
            Part::Read(read) => self.read_sql(read, catalog, &mut newcomers),
            Part::Type(oid) => catalog.type_numbered(*oid).map(|own| own.sql(catalog)).unwrap_or_default(),
            Part::Label(oid, value) => {
                let ty = catalog.type_from_oid(*oid).unwrap_or(Type::Unknown);
                quote_literal(&value.to_text(&ty, &Default::default()))
            }
            // With its schema, since no path may lead to another overload.
            Part::Routine(oid) => {
                catalog.entry(*oid).map(|own| catalog.qualified_sql(&own.full_name())).unwrap_or_default()
            }
            Part::Function(extension, name) => match catalog.entry(*extension).map(Entry::full_name) {
                Some(own) if !catalog.is_visible(Space::Extensions, &own) => {
                    catalog.qualified_sql(&own.sibling(name))
                }
                _ => quoted(name),
            },
        };
        self.parts.iter().map(spell)
    }

    /// Aliases make the relation look as it did.
    fn read_sql(&self, read: &Read, catalog: &Catalog, newcomers: &mut Newcomers) -> String {
        let name = name_in(catalog, read.relation);
        let relation = if self.words.contains(&*name) {
            catalog.qualified_sql(&name)
        } else {
            catalog.relation_sql(&name)
        };
        let alias = quoted(&read.alias);
        let today = catalog.columns(read.relation);
        if self.sealed && !today.iter().map(|own| own.0).eq(read.columns.iter().map(|own| own.0)) {
            let column = |(position, called): &(usize, String)| {
                let own = today.iter().find(|own| own.0 == *position && read.used.contains(position));
                format!("{} AS {}", own.map_or("NULL".into(), |own| quoted(own.1)), quoted(called))
            };
            let columns: Vec<_> = read.columns.iter().map(column).collect();
            return format!("(SELECT {} FROM {relation}) {alias}", columns.join(", "));
        }
        let mut called = Vec::new();
        for &(position, own) in &today {
            called.push(match read.columns.binary_search_by_key(&position, |known| known.0) {
                Ok(known) => read.columns[known].1.clone(),
                Err(_) => newcomers.name(read, position, own, &self.words),
            });
        }
        match called.iter().zip(&today).rposition(|(called, own)| called != own.1) {
            Some(last) => format!("{relation} {alias}({})", name_list(&called[..=last])),
            None if read.alias == name.local => relation,
            None => format!("{relation} {alias}"),
        }
    }

    pub fn reads(&self) -> impl Iterator<Item = &Read> {
        self.parts.iter().filter_map(|part| if let Part::Read(read) = part { Some(read) } else { None })
    }

    /// The relations that it reads or names.
    pub fn relations(&self) -> impl Iterator<Item = Oid> {
        self.parts.iter().filter_map(|part| match part {
            Part::Name(relation) | Part::Read(Read { relation, .. }) => Some(*relation),
            _ => None,
        })
    }

    pub fn types_and_functions(&self) -> impl Iterator<Item = Oid> {
        self.parts.iter().filter_map(|part| match part {
            Part::Type(oid) | Part::Label(oid, _) | Part::Function(oid, _) | Part::Routine(oid) => Some(*oid),
            _ => None,
        })
    }

    pub(crate) fn objects(&self) -> impl Iterator<Item = Oid> {
        self.relations().chain(self.types_and_functions())
    }

    /// Whether `catalog` has every object, column and key that it depends on.
    pub fn is_whole(&self, catalog: &Catalog) -> bool {
        let has_parts = |read: &Read| {
            catalog.entry(read.relation).and_then(Entry::table).is_none_or(|table| {
                let mut used = read.used.iter().map(|&position| &table.columns[position]);
                used.all(|column| !column.hidden || column.name == ROW_ID)
                    && read.key.is_none_or(|oid| table.primary_key.as_ref().is_some_and(|key| key.oid == oid))
            })
        };
        self.relations().all(|oid| catalog.relation_numbered(oid).is_some())
            && self.reads().all(has_parts)
            && self.types_and_functions().all(|oid| catalog.entry(oid).is_some())
    }
}

/// The names that one query gives to the columns that were added since it was made.
#[derive(Default)]
struct Newcomers {
    /// By relation, alias and position, since a subquery in `GROUP BY` must read like its copy elsewhere.
    names: BTreeMap<(Oid, String, usize), String>,
    given: BTreeSet<String>,
}

impl Newcomers {
    /// The column's `own` name, unless that is among the query's `words` or could match another in a `NATURAL` join.
    fn name(&mut self, read: &Read, position: usize, own: &str, words: &BTreeSet<String>) -> String {
        let numbered = (self.given.len()..).map(|number| format!("unused_{number}"));
        let mut names = [own.to_owned()].into_iter().chain(numbered);
        let free = || {
            names.find(|name| !words.contains(name) && self.given.insert(name.clone())).unwrap_or_default()
        };
        self.names.entry((read.relation, read.alias.clone(), position)).or_insert_with(free).clone()
    }
}

impl Catalog {
    /// The columns that `*` stands for in a table or view, with their positions.
    pub fn columns(&self, relation: Oid) -> Vec<(usize, &str)> {
        match self.entry(relation) {
            Some(Entry::Table(table)) => table.visible().map(|(at, column)| (at, &*column.name)).collect(),
            Some(Entry::View(view)) => view.columns.iter().map(|(name, _)| &**name).enumerate().collect(),
            _ => Vec::new(),
        }
    }

    pub fn column_position(&self, relation: &FullName, name: &str) -> lg_types::Result<usize> {
        let columns = self.columns(self.oid(relation).unwrap_or_default());
        columns.into_iter().find_map(|(position, own)| (own == name).then_some(position)).ok_or_else(|| {
            lg_types::error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{relation}\" does not exist")
        })
    }
}

/// Nothing is dropped while a definition depends on it.
fn name_in(catalog: &Catalog, relation: Oid) -> FullName {
    catalog.name_of(relation).unwrap_or_default()
}

/// `a, "B"`.
pub fn name_list(names: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    names.into_iter().map(|name| quoted(name.as_ref())).collect::<Vec<_>>().join(", ")
}

/// A type as a cast or a column must spell it. A bare `character` would have the length 1.
pub fn type_sql(ty: &Type) -> String {
    match ty {
        Type::Char(None) | Type::Padded => "bpchar".into(),
        Type::Array(element) => type_sql(element) + "[]",
        _ => ty.to_string(),
    }
}
