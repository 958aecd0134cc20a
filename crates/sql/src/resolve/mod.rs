//! From the text of a view, check or default to a [`Definition`], which keeps its meaning.
//!
//! The text is bound once, and the binder notes what its names and literals turned out to be. Those places
//! are then replaced. All else stays as it was written.

mod as_before;
mod body;
mod calls;
mod constants;
mod defined;
mod labels;
mod trigger;
mod upgrade;
mod usage;
mod view;

use lg_catalog::{Catalog, Column, Definition, Part, Table};
use lg_query::plan::BoundIndex;
use lg_syntax::ast::{self, Span};
use lg_types::{Error, Result, SqlState, error};
use lg_value::typing::Typer;
use lg_value::{Context, Expr, Kind, Type};

pub use calls::{check_calls, check_may_compute, domain_checks, with_old_names};
pub use labels::EnumLiterals;
pub use upgrade::upgrade;
pub use usage::{check_type_name, check_written_names};

use crate::syntax::refuse;
use crate::system::Vocabulary;

#[derive(Clone, Copy)]
pub enum Origin {
    /// A statement, in a session with these settings.
    Statement(Context),
    /// A backup. Nobody is there to correct it, so what cannot be resolved becomes a definition that fails when
    /// it is used.
    Stored,
    /// Likewise, from a catalog or a backup of 0.1.0 or 0.2.0.
    Older,
}

#[derive(Clone, Copy)]
pub struct Resolver<'a> {
    pub catalog: &'a Catalog,
    pub origin: Origin,
    /// The text of the stored definitions that `LIKE` has put into the statement.
    pub copied: &'a str,
}

impl Resolver<'_> {
    pub fn default(self, written: &str, column: &Column) -> Result<Definition> {
        let meant = self.default_as_meant(written, &column.ty);
        let resolved =
            self.scalar(&meant, None, |typer, value| typer.assign(value, &column.name, &column.ty));
        resolved.map(|(definition, _)| definition).or_else(|cause| {
            let (failure, ty) = (self.failure(written, cause)?, lg_catalog::type_sql(&column.ty));
            Ok(Definition::text(format!("CASE WHEN {failure} THEN NULL::{ty} END")))
        })
    }

    /// With the positions of the columns that it names.
    pub fn check(self, written: &str, table: &Table) -> Result<(Definition, Vec<usize>)> {
        let resolved = self.scalar(&self.check_as_meant(written, table), Some(table), |typer, condition| {
            let external = condition.any(&mut |part| matches!(part.kind, Kind::External(_)));
            refuse([(external, "a session's function in CHECK")])?;
            typer.condition(condition, "CHECK")
        });
        resolved.or_else(|cause| Ok((Definition::text(self.failure(written, cause)?), Vec::new())))
    }

    pub fn generated(self, written: &str, table: &Table, column: &Column) -> Result<Definition> {
        let (definition, sources) = self.scalar(written, Some(table), |typer, value| {
            let value = typer.assign(value, &column.name, &column.ty)?;
            self.check_immutable(typer, &value, "generation expression is not immutable").map(|()| value)
        })?;
        match sources.iter().map(|&at| &table.columns[at]).find(|source| source.generated.is_some()) {
            Some(Column { name, .. }) => Err(invalid(format!(
                "cannot use generated column \"{name}\" in column generation expression"
            ))),
            None => Ok(definition),
        }
    }

    /// An index's computed key, or else its predicate. Either comes with its type.
    pub fn indexed(self, written: &str, table: &Table, is_predicate: bool) -> Result<(Definition, Type)> {
        let mut ty = Type::Bool;
        let (definition, _) = self.scalar(written, Some(table), |typer, value| {
            let value = if is_predicate { typer.condition(value, "WHERE") } else { typer.settle(value) }?;
            ty.clone_from(&value.ty);
            self.check_immutable(typer, &value, MUTABLE_INDEX).map(|()| value)
        })?;
        Ok((definition, ty))
    }

    /// A backup must restore, whatever its release allowed.
    fn check_immutable(self, typer: &Typer, value: &Expr, message: &str) -> Result<()> {
        match self.origin {
            Origin::Statement(_) if !typer.is_immutable(value) => Err(invalid(message.into())),
            Origin::Statement(Context { zone, .. }) if value.may_abbreviate_zone() && !zone.has_usual_abbreviations() => {
                Err(invalid(message.into()).with_detail(format!(
                    "The time zone {zone} gives abbreviations its own meanings. Name the zone in full, or SET TimeZone = UTC for the usual ones."
                )))
            }
            _ => Ok(()),
        }
    }

    /// `finish` gives the bound expression the type that its place calls for.
    fn scalar(
        self,
        written: &str,
        table: Option<&Table>,
        finish: impl FnOnce(&mut Typer, Expr) -> Result<Expr>,
    ) -> Result<(Definition, Vec<usize>)> {
        let clause = if table.is_some() { "check constraints" } else { "DEFAULT expressions" };
        self.scalar_in(clause, written, table, finish)
    }

    fn scalar_in(
        self,
        clause: &'static str,
        written: &str,
        table: Option<&Table>,
        finish: impl FnOnce(&mut Typer, Expr) -> Result<Expr>,
    ) -> Result<(Definition, Vec<usize>)> {
        let (tree, mut typer) = (lg_syntax::expression(written)?, Typer::noting_literals());
        refuse_parameters(&tree)?;
        let names_a_column = ast::any_expr(&tree, |part| matches!(part, ast::Expr::Column(_)));
        refuse([(table.is_none() && names_a_column, "a column in DEFAULT")])?;
        let bound = Vocabulary::beside(self.catalog).scalar(&mut typer, table, &tree, clause)?;
        finish(&mut typer, bound)?;
        refuse([(
            typer.has_lost_collation && matches!(self.origin, Origin::Statement(_)),
            "a stored call whose result depends on its arguments' collation",
        )])?;
        let (mut edits, mut columns) = (Edits::default(), Vec::new());
        self.check_usage(written, &tree)?;
        if self.catalog.has_routines() {
            self.fix_routines(
                &tree,
                &Vocabulary::beside(self.catalog).routines_in(table, &tree, clause)?,
                &mut edits,
            )?;
        }
        // A column's type may change, and a literal must not follow it.
        self.fix_constants(&tree, &typer.literals.unwrap_or_default(), true, &mut edits)?;
        ast::each_expr(&tree, |expr| {
            if let (ast::Expr::Column(name), Some(table)) = (expr, table)
                && let Ok(position) = table.position(&name.name)
            {
                let row = name
                    .qualifier
                    .last()
                    .filter(|_| clause == lg_query::IN_TRIGGER)
                    .map(|row| text(format!("{row}.")));
                edits.replace(name.span, Vec::from_iter(row.into_iter().chain([Part::Column(position)])));
                columns.extend((!columns.contains(&position)).then_some(position));
            }
        });
        Ok((Definition { parts: edits.apply(written), ..Definition::default() }, columns))
    }

    /// For what a client wrote beside a `LIKE`, before that adds its copies.
    pub fn check_usage_in(self, create: &ast::CreateTable) -> Result<()> {
        let options = create.columns.iter().flat_map(|column| &column.options);
        let values = options.filter_map(|option| match option {
            ast::ColumnOption::Default(written) | ast::ColumnOption::Generated(written) => Some(written),
            _ => None,
        });
        let checks = create.constraints.iter().filter_map(|constraint| match &constraint.rule {
            ast::Rule::Check { condition, .. } => Some(condition),
            _ => None,
        });
        values
            .chain(checks)
            .try_for_each(|written| self.check_usage(written, &lg_syntax::expression(written)?))
    }

    fn check_usage(self, written: &str, tree: &impl ast::Walk) -> Result<()> {
        if self.is_stored() || self.copied.contains(written) {
            return Ok(());
        }
        usage::check_casts(self.catalog, tree)?;
        check_written_names(self.catalog, tree)
    }

    fn is_stored(self) -> bool {
        matches!(self.origin, Origin::Stored | Origin::Older)
    }

    /// A condition that raises an error with `cause` and the text, or `cause` itself if there is a client to tell.
    fn failure(self, written: &str, cause: Error) -> Result<String> {
        if !self.is_stored() || lg_memory::check().is_err() {
            return Err(cause);
        }
        tracing::warn!(definition = written, %cause, "a stored definition cannot be used until it is replaced");
        let message = lg_value::quote_literal(&format!("{}, in: {written}", cause.message));
        Ok(format!("leasegrid_unusable({message}::text)"))
    }
}

const MUTABLE_INDEX: &str = "functions in an index's expression or predicate must be immutable";

pub fn check_indexable(index: &BoundIndex) -> Result<()> {
    match index.is_mutable {
        true => {
            Err(invalid(MUTABLE_INDEX.into())
                .with_detail(format!("Drop the index \"{}\" first.", index.name)))
        }
        false => Ok(()),
    }
}

pub fn invalid(message: String) -> Error {
    Error::new(SqlState(*b"42P17"), message)
}

fn refuse_parameters(tree: &impl ast::Walk) -> Result<()> {
    match ast::any_expr(tree, |part| matches!(part, ast::Expr::Param(_))) {
        true => Err(error!(UNDEFINED_PARAMETER, "a definition cannot have parameters")),
        false => Ok(()),
    }
}

fn text(text: impl Into<String>) -> Part {
    Part::Text(text.into())
}

/// Replacements for stretches of a text, which do not overlap.
#[derive(Default)]
struct Edits(std::collections::BTreeMap<usize, (usize, Vec<Part>)>);

impl Edits {
    /// The first replacement for a place stands. A node that nobody wrote has no place.
    fn replace(&mut self, span: Span, parts: impl Into<Vec<Part>>) {
        if span.start < span.end {
            self.0.entry(span.start).or_insert((span.end, parts.into()));
        }
    }

    fn apply(self, written: &str) -> Vec<Part> {
        let (mut parts, mut at) = (Vec::new(), 0);
        for (start, (end, replacement)) in self.0 {
            // `SELECT*FROM"t"` needs no spaces, but the names that take those places do.
            let space = |beside: Option<char>| {
                let joins =
                    beside.is_some_and(|c| c.is_alphanumeric() || "_$\"".contains(c) || !c.is_ascii());
                joins.then(|| text(" "))
            };
            parts.push(text(&written[at..start]));
            parts.extend(space(written[..start].chars().next_back()));
            parts.extend(replacement);
            parts.extend(space(written[end..].chars().next()));
            at = end;
        }
        parts.push(text(&written[at..]));
        parts
    }
}
