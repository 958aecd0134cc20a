//! A view's query: its relations become holes, and its stars lists of columns.

use lg_catalog::{Catalog, Definition, Part, Read, name_list};
use lg_query::{Found, Notes};
use lg_syntax::ast::{self, Span};
use lg_types::{Error, Result, error};
use lg_value::{Type, quote_identifier as quoted};

use super::{Edits, Resolver, refuse_parameters, text};
use crate::program::Columns;
use crate::syntax::refuse;
use crate::system::{Vocabulary, released};

impl Resolver<'_> {
    /// `named` are its first columns. Their types count only if it is stored, and cannot be resolved.
    pub fn view(self, written: &str, named: &Columns) -> Result<(Definition, Columns)> {
        self.query(written, named).or_else(|cause| {
            let older = lg_syntax::query_of_version_5(written).filter(|_| self.is_stored());
            let older = older.and_then(|text| self.query(&text, named).ok());
            older.map_or_else(|| self.unusable_view(written, named, cause), Ok)
        })
    }

    /// One with these columns that fails when it is read. A client gets `cause` instead.
    pub fn unusable_view(
        self,
        written: &str,
        columns: &Columns,
        cause: Error,
    ) -> Result<(Definition, Columns)> {
        let query =
            format!("{} WHERE {}", select_nulls(self.catalog, columns), self.failure(written, cause)?);
        Ok((Definition::text(query), columns.clone()))
    }

    fn query(self, written: &str, named: &Columns) -> Result<(Definition, Columns)> {
        let written = &self.query_as_meant(written);
        let tree = lg_syntax::query(written)?;
        refuse_parameters(&tree)?;
        let (headings, notes) = lg_query::take_notes(&tree, self.catalog, &Vocabulary)?;
        let gives_rows = headings.iter().any(|(_, ty)| matches!(ty.element().unwrap_or(ty), Type::Record(_)));
        let mut definition = self.with_holes(written, &tree, &notes, Edits::default(), gives_rows)?;
        // A sealed relation may come to be read through a subquery, which has neither.
        let needs_table = |read: &Read| {
            read.key.is_some() || read.used.iter().any(|&used| read.columns.iter().all(|own| own.0 != used))
        };
        if definition.sealed && definition.reads().any(needs_table) {
            let feature =
                "a view that relies on a table's key, and also has a join's alias or * over namesakes,";
            refuse([(!self.is_stored(), feature)])?;
            definition.sealed = false;
        }
        let columns = self.columns(&headings, named)?;
        if columns != headings {
            rename_outputs(&mut definition, &columns, headings.len());
        }
        Ok((definition, columns))
    }

    /// `edits` go before its own.
    pub(super) fn with_holes(
        self,
        written: &str,
        tree: &ast::Query,
        notes: &Notes,
        edits: Edits,
        gives_rows: bool,
    ) -> Result<Definition> {
        let definition = Definition { words: notes.names.clone(), ..Definition::default() };
        let mut holes = Holes {
            resolver: self,
            written,
            notes,
            edits: Edits::default(),
            definition,
            fixes_rows: false,
            refusal: None,
        };
        // The first walk only finds out whether it is sealed.
        ast::Walk::walk(tree, &mut holes);
        (holes.edits, holes.fixes_rows) = (edits, holes.definition.sealed || gives_rows);
        self.check_usage(written, tree)?;
        self.fix_routines(tree, &notes.routines, &mut holes.edits)?;
        self.fix_constants(tree, &notes.literals, false, &mut holes.edits)?;
        ast::Walk::walk(tree, &mut holes);
        holes.refusal.take().filter(|_| !self.is_stored()).map_or(Ok(()), Err)?;
        Ok(Definition { parts: holes.edits.apply(written), ..holes.definition })
    }

    fn columns(self, headings: &Columns, named: &Columns) -> Result<Columns> {
        if named.len() > headings.len() {
            return Err(error!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns"));
        }
        let mut columns = headings.clone();
        // In format 1 a `*` grew with its table, and the view showed only the columns that it had named.
        if self.is_stored() {
            columns.truncate(named.len());
        }
        columns.iter_mut().zip(named).for_each(|(column, given)| column.0.clone_from(&given.0));
        let mut seen = std::collections::BTreeSet::new();
        match columns.iter().find(|(name, _)| !seen.insert(name)) {
            Some((name, _)) => Err(error!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once")),
            None => Ok(columns),
        }
    }
}

/// A value of this type. Nothing can be cast to that of a row, or to `void`.
fn blank(catalog: &Catalog, ty: &Type) -> String {
    let row = |fields: &[Type]| {
        format!("ROW({})", Vec::from_iter(fields.iter().map(|ty| blank(catalog, ty))).join(", "))
    };
    match ty {
        Type::OldRecord(fields) => row(fields),
        Type::Record(fields) => row(fields),
        Type::Array(item) if matches!(**item, Type::OldRecord(_) | Type::Record(_)) => {
            format!("ARRAY[{}]", blank(catalog, item))
        }
        Type::Void => "NULL".into(),
        _ => format!("NULL::{}", catalog.type_sql(ty)),
    }
}

pub(super) fn select_nulls(catalog: &Catalog, columns: &Columns) -> String {
    let column = |(name, ty): &(String, _)| format!("{} AS {}", blank(catalog, ty), quoted(name));
    format!("SELECT {}", columns.iter().map(column).collect::<Vec<_>>().join(", "))
}

/// Makes the query itself give the view's `columns`, which are the first of its `width`.
fn rename_outputs(definition: &mut Definition, columns: &Columns, width: usize) {
    let shown = columns.iter().map(|(name, _)| name.clone());
    let spare = (0..)
        .map(|number| format!("unused_{number}"))
        .filter(|name| columns.iter().all(|own| own.0 != *name));
    definition.parts.insert(0, text(format!("SELECT {} FROM (", name_list(shown.clone()))));
    definition.parts.push(text(format!(") query({})", name_list(shown.chain(spare).take(width)))));
}

struct Holes<'a> {
    resolver: Resolver<'a>,
    written: &'a str,
    notes: &'a Notes,
    edits: Edits,
    /// All but its parts.
    definition: Definition,
    /// Its whole rows may lose no column, as when other views can take fields from them.
    fixes_rows: bool,
    refusal: Option<Error>,
}

impl Holes<'_> {
    fn read(&self, item: &ast::FromItem, written: &ast::Name, found: &Found) -> Option<Read> {
        let catalog = self.resolver.catalog;
        let name = &written.relation(catalog).ok()?;
        let mut columns: Vec<_> =
            catalog.columns(catalog.oid(name)?).into_iter().map(|(at, own)| (at, own.to_owned())).collect();
        let given = item.alias.iter().flat_map(|alias| &alias.columns);
        columns.iter_mut().zip(given).for_each(|(column, given)| column.1.clone_from(given));
        let key =
            catalog.table(name).ok().filter(|_| found.by_key).and_then(|table| table.primary_key.as_ref());
        let of_view = catalog.view(name).is_some();
        Some(Read {
            relation: catalog.oid(name)?,
            alias: item.alias.as_ref().map_or(&name.local, |alias| &alias.name).into(),
            used: match self.fixes_rows {
                _ if of_view => (0..columns.len()).collect(),
                true => &found.used | &found.in_rows,
                false => found.used.clone(),
            },
            columns,
            key: key.map(|key| key.oid),
        })
    }

    fn star(&mut self, span: Span) {
        match self.notes.stars.get(&span.start) {
            Some(Some(columns)) => {
                let list = columns.iter().map(column_sql).collect::<Vec<_>>().join(", ");
                let is_table_command = !self.written[..span.end].ends_with('*');
                self.edits.replace(
                    span,
                    [text(if is_table_command { format!("SELECT {list} FROM") } else { list })],
                );
            }
            Some(None) => self.definition.sealed = true,
            None => {}
        }
    }
}

/// Whether it contains a join that has an alias.
fn hides_aliases(join: &ast::Join) -> bool {
    let hides = |side: &ast::FromItem| matches!(&side.source, ast::Source::Join(inner) if side.alias.is_some() || hides_aliases(inner));
    hides(&join.left) || hides(&join.right)
}

/// Without the schema, which cannot be named once the table needs an alias.
fn column_sql(name: &ast::Name) -> String {
    name.qualifier.last().map_or(String::new(), |table| quoted(table) + ".") + &quoted(&name.name)
}

impl ast::Visitor for Holes<'_> {
    fn expr(&mut self, expr: &ast::Expr) {
        let ast::Expr::Column(name) = expr else { return };
        self.definition.words.insert(name.name.clone());
        if name.qualifier.len() > 1 {
            self.edits.replace(name.span, [text(column_sql(name))]);
        }
    }

    fn item(&mut self, item: &ast::FromItem) {
        match &item.source {
            ast::Source::Relation(name) if let Some(found) = self.notes.relations.get(&name.span.start) => {
                match &found.system_schema {
                    Some(schema) => {
                        self.refusal =
                            self.refusal.take().or(released::check_table(schema, &name.name).err());
                        self.edits.replace(name.span, [text(format!("{schema}.{}", quoted(&name.name)))])
                    }
                    None if let Some(read) = self.read(item, name, found) => {
                        self.edits.replace(item.span, [Part::Read(read)])
                    }
                    None => {}
                }
            }
            ast::Source::Join(join) => {
                self.definition.sealed |= item.alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
                match &join.condition {
                    ast::JoinCondition::Using(names) => self.definition.words.extend(names.iter().cloned()),
                    // Both sides could then have a table under one alias, whose new columns would match.
                    ast::JoinCondition::Natural(_) => self.definition.sealed |= hides_aliases(join),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn query(&mut self, query: &ast::Query) {
        let named = query.with.iter().flat_map(|with| &with.queries);
        self.definition.words.extend(named.map(|own| own.alias.name.clone()));
        let ast::Body::Select(select) = &query.body else { return };
        for output in &select.outputs {
            if let ast::Output::Star { span, .. } = output {
                self.star(*span);
            }
        }
    }
}
