//! What the names and literals of a view's query turned out to mean, so that the view can keep that meaning.
//!
//! Places are offsets in the query's text. No other statement takes notes.

use std::collections::{BTreeMap, BTreeSet};

use lg_bind::Scope;
use lg_catalog::{Catalog, Table};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::typing::Typer;
use lg_value::{Expr, Type};

use super::types::declared_columns;
use super::{Binder, Field, Namespace};
use crate::System;
use crate::plan::{Column, Id, expr};

#[derive(Default)]
pub struct Notes {
    /// By the start of its name. `WITH` queries are left out.
    pub relations: BTreeMap<usize, Found>,
    /// The columns that each `*` stands for, if all of them can be named.
    pub stars: BTreeMap<usize, Option<Vec<ast::Name>>>,
    /// Names that the query relies on without spelling them: under a `*`, or beside a `NATURAL`.
    pub names: BTreeSet<String>,
    /// As [`Typer::literals`].
    pub literals: Vec<(usize, Type)>,
    /// The users' functions that it calls, each by the place of its name.
    pub routines: Vec<(usize, lg_catalog::Oid)>,
    /// As [`Typer::has_narrowed`].
    pub has_narrowed: bool,
    /// For each output, whether a table or a cast gave it its type.
    pub declared: Vec<bool>,
    /// The columns of tables and views that it takes from functions' rows, in the order of their uses.
    pub fields: Vec<UsedField>,
    /// They are on a function's body, which is kept as text.
    pub(super) are_on_body: bool,
    /// For a column of a function's row, if that is a table's or a view's.
    field_origins: BTreeMap<Id, UsedField>,
    /// For a table's column: the place of the table, and the column's position.
    origins: BTreeMap<Id, (usize, usize)>,
}

/// A relation, and the position of its column.
pub type UsedField = (lg_catalog::Oid, usize);

#[derive(Default)]
pub struct Found {
    /// `None` for a user's table or view.
    pub system_schema: Option<String>,
    /// The positions of a table's columns that are used.
    pub used: BTreeSet<usize>,
    /// Those that are in a whole row, which can do without any one of them.
    pub in_rows: BTreeSet<usize>,
    /// The query groups by the table's key, and shows other columns.
    pub by_key: bool,
}

/// Binds `query`, for the sake of its columns and the notes.
pub fn take_notes(
    query: &ast::Query,
    catalog: &Catalog,
    system: &dyn System,
) -> Result<(Vec<(String, Type)>, Notes)> {
    let mut binder = Binder::with_typer(Namespace { catalog, system }, Typer::noting_literals());
    binder.notes = Some(Notes::default());
    let (headings, root) = binder.settled_query(query)?;
    let declared = declared_columns(&root.plan, &binder.shared);
    let declared = root.columns.iter().map(|column| declared.contains(&column.id)).collect();
    let columns = headings.into_iter().zip(root.columns.into_iter().map(|column| column.ty)).collect();
    let (literals, has_narrowed) = (binder.typer.literals.unwrap_or_default(), binder.typer.has_narrowed);
    Ok((
        columns,
        Notes {
            literals,
            has_narrowed,
            declared,
            routines: binder.routines.written(),
            ..binder.notes.unwrap_or_default()
        },
    ))
}

impl Namespace<'_> {
    /// The relations, functions and literals of a query that has parameters.
    pub fn notes_on_body(self, query: &ast::Query, params: Vec<Type>) -> Result<Notes> {
        let mut binder = Binder::with_typer(self, Typer { params, ..Typer::noting_literals() });
        binder.notes = Some(Notes { are_on_body: true, ..Notes::default() });
        binder.foresee_whole_rows(query);
        binder.settled_query(query)?;
        let (literals, routines) = (binder.typer.literals.unwrap_or_default(), binder.routines.written());
        Ok(Notes { literals, routines, ..binder.notes.unwrap_or_default() })
    }
}

impl Notes {
    fn table_of(&mut self, column: Id) -> Option<(&mut Found, usize)> {
        let (place, position) = self.origins.get(&column)?;
        Some((self.relations.get_mut(place)?, *position))
    }

    /// Grouping by a key that has this column let the query show another.
    pub(super) fn grouped_by_key(&mut self, column: Id) {
        self.table_of(column).into_iter().for_each(|(table, _)| table.by_key = true);
    }
}

impl Binder<'_> {
    /// For a view that the query reads, whose text is another.
    pub(super) fn without_notes<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let paused = (self.notes.take(), self.typer.literals.take());
        let result = work(self);
        (self.notes, self.typer.literals) = paused;
        result
    }

    pub(super) fn note_relation(&mut self, name: &ast::Name, system_schema: Option<&str>) {
        if let Some(notes) = &mut self.notes {
            notes.relations.entry(name.span.start).or_default().system_schema = system_schema.map(Into::into);
        }
    }

    pub(super) fn note_table(&mut self, name: &ast::Name, table: &Table, fields: &[Field]) {
        self.note_relation(name, None);
        let Some(notes) = &mut self.notes else { return };
        for field in fields {
            let position = table.columns.iter().position(|column| column.name == field.name);
            if let (Some(id), Some(position)) = (expr::as_column(&field.expr), position) {
                notes.origins.insert(id, (name.span.start, position));
            }
        }
    }

    pub(super) fn note_use(&mut self, used: &Expr) {
        self.note_among(used, |table| &mut table.used);
        if let Some(notes) = &mut self.notes {
            notes.fields.extend(expr::as_column(used).and_then(|id| notes.field_origins.get(&id)));
        }
    }

    /// These are the columns of a function in `FROM`, whose rows are those of `relation`.
    pub(super) fn note_row_of(&mut self, relation: lg_catalog::Oid, columns: &[Column]) {
        if let Some(notes) = &mut self.notes {
            let origins =
                self.catalog.columns(relation).into_iter().map(|(position, _)| (relation, position));
            notes.field_origins.extend(columns.iter().map(|own| own.id).zip(origins));
        }
    }

    fn note_among(&mut self, used: &Expr, list: fn(&mut Found) -> &mut BTreeSet<usize>) {
        let Some(notes) = &mut self.notes else { return };
        for id in expr::ids([used]) {
            if let Some((table, position)) = notes.table_of(id) {
                list(table).insert(position);
            }
        }
    }

    /// Sees every expression before it is bound.
    pub(super) fn note_expr(&mut self, written: &ast::Expr) -> Result<()> {
        if self.notes.is_none() {
            return Ok(());
        }
        if let ast::Expr::Column(name) = written {
            let column = self.column(name)?;
            // No table stores a row.
            match column.ty {
                Type::Record(_) => self.note_among(&column, |table| &mut table.in_rows),
                _ => self.note_use(&column),
            }
        } else if self.level().grouped.iter().any(|(key, _)| key == written) {
            self.in_level(|binder| binder.note_repeated(written))?;
        }
        Ok(())
    }

    /// For an expression that stands for an earlier one without being bound, but has names and literals of its own.
    pub(super) fn note_repeated(&mut self, written: &ast::Expr) -> Result<()> {
        if self.notes.is_some() { self.typed(written).map(drop) } else { Ok(()) }
    }

    pub(super) fn note_names<'n>(&mut self, names: impl IntoIterator<Item = &'n String>) {
        if let Some(notes) = &mut self.notes {
            notes.names.extend(names.into_iter().cloned());
        }
    }

    pub(super) fn note_star(&mut self, span: ast::Span, fields: &[Field]) {
        if self.notes.is_none() {
            return;
        }
        fields.iter().for_each(|field| self.note_use(&field.expr));
        self.note_names(fields.iter().map(|field| &field.name));
        let spell = |field: &Field| {
            let bare = ast::Name::new(&field.name);
            let qualified = ast::Name { qualifier: field.table.iter().cloned().collect(), ..bare.clone() };
            [bare, qualified]
                .into_iter()
                .find(|name| self.column(name).is_ok_and(|found| found == field.expr))
        };
        let names = fields.iter().map(spell).collect::<Option<Vec<_>>>().filter(|names| !names.is_empty());
        self.notes.get_or_insert_default().stars.insert(span.start, names);
    }
}
