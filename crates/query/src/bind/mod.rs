//! From a parsed statement to a plan, with PostgreSQL's rules for names and types.
//!
//! `lg_bind` types the scalar expressions. This module is the [`Scope`] that it asks about columns, and
//! it takes over at subqueries, aggregates and windows: each becomes an operator and a new column.

mod aggregate;
mod branch;
mod collation;
mod constants;
mod declaration;
mod defined;
mod effort;
mod first;
mod from;
mod group;
mod insert;
mod json_record;
mod literals;
mod lock;
mod merge;
mod modify;
mod named;
mod notes;
mod query;
mod recursion;
mod routine;
mod row;
mod select;
mod sets;
mod snapshots;
mod statement;
mod steps;
mod subquery;
mod trigger;
mod types;
mod whole_row;
mod window;

use std::sync::Arc;

use lg_bind::{Argument, Scope};
use lg_catalog::{Catalog, FullName, Oid, Privilege, Table};
use lg_syntax::ast;
use lg_types::{Error, HashMap, Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Type};

pub use constants::drop_from_dead_branches;
pub use first::Yields;
pub use literals::Literals;
pub use routine::declared_type;
pub use statement::{Bound, Effort, Namespace};
pub use trigger::{IN_TRIGGER, TRANSITION_TABLE};
pub use types::data_type;

pub use self::named::{NamedColumns, Within};
pub use self::notes::{Found, Notes, UsedField, take_notes};
use crate::plan::{Call, Column, Id, Ids, Names, Op, Plan, Rooted, expr};
use crate::{Origin, System};

/// Every later pass recurses over the plan, so its depth must fit a thread's stack.
const MAX_RELATIONS: usize = 1000;
const MAX_BRIEF_RELATIONS: usize = 8;
/// Views and `WITH` queries that name each other twice would otherwise double the plan at each level.
const MAX_COLUMNS: usize = 200_000;
/// The protocol counts them in 16 bits.
const MAX_PARAMS: usize = u16::MAX as usize;
/// PostgreSQL gives every table these.
pub const SYSTEM_COLUMNS: [&str; 6] = ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

struct Binder<'a> {
    catalog: &'a Catalog,
    system: &'a dyn System,
    typer: Typer,
    names: Names,
    origins: HashMap<Id, Origin>,
    tables: Vec<Arc<Table>>,
    shared: Vec<Rooted>,
    /// Those of `shared` that lease rows.
    leasing: Vec<usize>,
    firsts: Vec<(usize, Yields)>,
    relations: Vec<FullName>,
    type_schemas: Vec<Oid>,
    /// Each with its schema.
    system_tables: Vec<String>,
    privileges: Vec<(FullName, Privilege)>,
    effort: Effort,
    /// The bytes of definitions that it has read, while it must be brief.
    weight: usize,
    relation_count: usize,
    /// The columns of stored tables, with their domains.
    stored: HashMap<Id, Option<Oid>>,
    within: Within,
    named: NamedColumns,
    /// The next `WITH` is the statement's own, and so may have writes.
    with_may_write: bool,
    /// Those of `shared` that are such writes.
    writes: Vec<usize>,
    /// It reads a view of 0.1.0 or 0.2.0 with a constant that fails, which there did so only if a row reached it.
    spares_constants: bool,
    /// Names the clause, while it is one whose columns are positions in a row. It allows no subquery.
    over_one_row: Option<&'static str>,
    /// The enclosing `SELECT`s, outermost first.
    levels: Vec<Level>,
    ctes: Vec<query::Cte>,
    row_names: whole_row::RowNames,
    routines: routine::Routines,
    snapshots: snapshots::Snapshots,
    /// Extensions are built in, so this one need not ask whether, or where, one was created.
    has_all_extensions: bool,
    /// The type and the fields of each whole row so far.
    whole_rows: Vec<(Type, Vec<Field>)>,
    param_domains: Vec<(usize, Oid)>,
    /// Those in the present statement's `RETURNING`, which PostgreSQL types before what is assigned, except in an `INSERT`.
    returned_params: Vec<usize>,
    /// The cast that is being bound needs no test, though an outer join may have made its column NULL.
    casts_to_own_domain: bool,
    /// Only while a view is defined.
    notes: Option<Notes>,
    /// Only to follow the declarations of times' precisions.
    marks_casts: bool,
}

/// A query's plan and result. Each output is a column of the plan, or else is still untyped.
struct Relation {
    plan: Plan,
    outputs: Vec<(String, Expr)>,
}

/// What one `SELECT` can see, and what its expressions have asked for so far.
#[derive(Default)]
struct Level {
    fields: Vec<Field>,
    /// Each table's primary key, and the columns that it determines.
    keys: Vec<(Vec<Id>, Vec<Column>)>,
    /// The `USING` columns of inner joins that are their right side's, each with its left side.
    merged: Vec<[Expr; 2]>,
    /// While it binds `RETURNING`: the table in which it has changed rows that were there before.
    changed: Option<lg_catalog::Oid>,
    clause: Clause,
    /// See [`Scope::guards`].
    guards: Vec<Expr>,
    /// Subqueries to join and columns to compute, before the expressions that asked for them.
    steps: Vec<Op>,
    /// Those inside aggregates' arguments, which must run before grouping.
    early_steps: Vec<Op>,
    /// From its `GROUP BY` on, if that has grouping sets.
    has_sets: bool,
    /// The `GROUP BY` items, as written and as bound.
    grouped: Vec<(ast::Expr, Expr)>,
    /// What subqueries call the columns that the keys of grouping sets are computed from.
    stand_ins: Vec<(Column, Expr)>,
    aggregates: Vec<(Column, Call)>,
    /// The arguments of percentiles, which must have one value in each group.
    fractions: Vec<Expr>,
    /// Calls of `GROUPING()`.
    groupings: Vec<(Column, Vec<Expr>)>,
    named_windows: HashMap<String, ast::Window>,
    windows: Vec<Op>,
    /// For the set-returning functions.
    expand: Option<Op>,
}

/// Where an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Default, PartialEq)]
enum Clause {
    #[default]
    Select,
    WindowArgument,
    Having,
    AggregateArgument,
    /// A function in `FROM`.
    From,
    /// Named for messages. It allows only scalar expressions.
    Scalar(&'static str),
}

impl Clause {
    fn name(self) -> &'static str {
        match self {
            Clause::Select => "the select list",
            Clause::WindowArgument => "window function calls",
            Clause::Having => "HAVING",
            Clause::AggregateArgument => "aggregate function calls",
            Clause::From => "functions in FROM",
            Clause::Scalar(name) => name,
        }
    }
}

/// A name that `FROM` brings into scope.
#[derive(Clone)]
struct Field {
    table: Option<String>,
    name: String,
    expr: Expr,
    reach: Reach,
    in_row: whole_row::InRow,
    stored: Option<named::Stored>,
}

impl Field {
    fn new(table: Option<String>, name: String, expr: Expr, reach: Reach) -> Field {
        Field { table, name, expr, reach, in_row: whole_row::InRow::AsNamed, stored: None }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Plain,
    /// Replaced by a `USING` column, and so seen only through its table's name.
    Qualified,
    /// Left out of `*`.
    Named,
}

impl<'a> Binder<'a> {
    fn new(Namespace { catalog, system }: Namespace<'a>) -> Binder<'a> {
        Binder {
            catalog,
            system,
            typer: Typer { letters: catalog.letters(), ..Typer::default() },
            names: Names::default(),
            origins: HashMap::default(),
            tables: Vec::new(),
            shared: Vec::new(),
            leasing: Vec::new(),
            firsts: Vec::new(),
            relations: Vec::new(),
            type_schemas: Vec::new(),
            system_tables: Vec::new(),
            privileges: Vec::new(),
            effort: Effort::Full,
            weight: 0,
            relation_count: 0,
            stored: HashMap::default(),
            within: None,
            named: NamedColumns::default(),
            with_may_write: false,
            writes: Vec::new(),
            spares_constants: false,
            over_one_row: None,
            levels: Vec::new(),
            ctes: Vec::new(),
            row_names: Default::default(),
            routines: Default::default(),
            snapshots: snapshots::Snapshots::Own,
            has_all_extensions: false,
            whole_rows: Vec::new(),
            param_domains: Vec::new(),
            returned_params: Vec::new(),
            casts_to_own_domain: false,
            notes: None,
            marks_casts: false,
        }
    }

    fn with_typer(namespace: Namespace<'a>, typer: Typer) -> Binder<'a> {
        Binder { typer: Typer { letters: namespace.catalog.letters(), ..typer }, ..Binder::new(namespace) }
    }

    fn namespace(&self) -> Namespace<'a> {
        Namespace { catalog: self.catalog, system: self.system }
    }

    fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound inside a level")
    }

    fn in_level<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(Level::default());
        let result = work(self);
        self.levels.pop();
        result
    }

    fn in_clause<T>(&mut self, clause: Clause, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = std::mem::replace(&mut self.level().clause, clause);
        // An aggregate or a window reads every row, whichever branch that takes.
        let guards = std::mem::take(&mut self.level().guards);
        let result = work(self);
        (self.level().clause, self.level().guards) = (outer, guards);
        result
    }

    /// Binds an expression that nothing else will give a type.
    fn typed(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let bound = lg_bind::bind(self, expr)?;
        self.typer.settle(bound)
    }

    fn count_relation(&mut self, count: usize) -> Result<()> {
        self.relation_count += count;
        let too_long = self.effort == Effort::Brief && self.relation_count > MAX_BRIEF_RELATIONS;
        if too_long || self.relation_count > MAX_RELATIONS || self.names.count() > MAX_COLUMNS {
            return Err(error!(
                STATEMENT_TOO_COMPLEX,
                "the query has over {MAX_RELATIONS} tables, subqueries, windows and volatile arguments, or over {MAX_COLUMNS} columns"
            ));
        }
        Ok(())
    }

    /// Gives each expression a column of `plan`: its own if it is one, or else a computed one.
    fn materialize<'n>(&mut self, plan: Plan, exprs: impl IntoIterator<Item = (&'n str, Expr)>) -> Rooted {
        let own = plan.ids();
        let mut computed: Vec<(Column, Expr)> = Vec::new();
        let mut columns = Vec::new();
        for (name, expr) in exprs {
            columns.push(match expr::as_column(&expr).filter(|id| own.contains(id)) {
                Some(id) => Column::new(id, expr.ty).collated(expr.collation),
                None => {
                    let column = self.names.column(name, expr.ty.clone()).collated(expr.collation);
                    computed.push((column.clone(), expr));
                    column
                }
            });
        }
        Rooted { plan: plan.compute(computed), columns }
    }

    /// Makes text of the outputs that are still untyped, and returns their headings beside the plan.
    fn settle(&mut self, relation: Relation) -> Result<(Vec<String>, Rooted)> {
        let (headings, exprs): (Vec<_>, Vec<_>) = relation.outputs.into_iter().unzip();
        let exprs = exprs.into_iter().map(|expr| self.typer.settle(expr)).collect::<Result<Vec<_>>>()?;
        let rooted = self.materialize(relation.plan, headings.iter().map(String::as_str).zip(exprs));
        Ok((headings, rooted))
    }

    fn settled_query(&mut self, query: &ast::Query) -> Result<(Vec<String>, Rooted)> {
        let relation = self.query(query)?;
        let (headings, Rooted { plan, mut columns }) = self.settle(relation)?;
        // Two outputs of one value are two columns to the query around them, whose grouping may blank just one.
        let (mut seen, mut copies) = (Ids::default(), Vec::new());
        for (column, name) in columns.iter_mut().zip(&headings).filter(|(column, _)| !seen.insert(column.id))
        {
            let copy = self.names.column(name, column.ty.clone()).collated(column.collation);
            let original = std::mem::replace(column, copy);
            self.pass_origin(original.id, column.id);
            copies.push((column.clone(), original.expr()));
        }
        Ok((headings, Rooted { plan: plan.compute(copies), columns }))
    }

    fn pass_origin(&mut self, from: Id, to: Id) {
        self.origins.extend(self.origins.get(&from).map(|&origin| (to, origin)));
    }

    fn column_in_scope(&mut self, written: &ast::Name) -> Result<Expr> {
        let ast::Name { qualifier, name, .. } = written;
        let missing = || match SYSTEM_COLUMNS.contains(&name.as_str()) {
            true => Error::unsupported(format_args!("the system column {name}")),
            false
                if let Some(error) =
                    self.system_tables.iter().find_map(|table| lg_value::missing::column(table, name)) =>
            {
                error
            }
            false if qualifier.is_empty() => error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
            false => error!(UNDEFINED_COLUMN, "column {written} does not exist"),
        };
        if let [.., schema, table] = &qualifier[..]
            && !self
                .catalog
                .place(&qualifier[..qualifier.len() - 1], table)
                .is_ok_and(|own| self.catalog.has_relation(&own))
            && self.system.table(Some(schema), table).is_none()
        {
            return Err(error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{schema}.{table}\""));
        }
        if let Some(table) = qualifier.last() {
            let field = find_field(self.table_fields(table)?, name)?;
            if field.is_none() && name == "*" {
                return self.whole_row_of(table);
            }
            return field.map(|field| self.as_seen_here(field)).ok_or_else(missing);
        }
        for level in self.levels.iter().rev() {
            if let Some(field) = find_unqualified(&level.fields, name)? {
                return Ok(self.as_seen_here(field));
            }
        }
        if self.table_fields(name).is_ok() { self.whole_row_of(name) } else { Err(missing()) }
    }

    /// The fields of the nearest table called `table`.
    fn table_fields(&self, table: &str) -> Result<Vec<&Field>> {
        let of_table = |field: &&Field| field.table.as_deref() == Some(table);
        let mut levels =
            self.levels.iter().rev().map(|level| level.fields.iter().filter(of_table).collect::<Vec<_>>());
        let found = levels.find(|fields| !fields.is_empty());
        found.ok_or_else(|| error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{table}\""))
    }
}

impl Relation {
    fn new(headings: Vec<String>, rooted: Rooted) -> Relation {
        Relation {
            plan: rooted.plan,
            outputs: headings.into_iter().zip(rooted.columns.iter().map(Column::expr)).collect(),
        }
    }
}

/// The one field called `name`, if there is any.
fn find_field<'f>(fields: impl IntoIterator<Item = &'f Field>, name: &str) -> Result<Option<&'f Field>> {
    let mut found = fields.into_iter().filter(|field| field.name == name);
    match (found.next(), found.next()) {
        (Some(_), Some(_)) => Err(error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")),
        (field, _) => Ok(field),
    }
}

fn find_unqualified<'f>(fields: &'f [Field], name: &str) -> Result<Option<&'f Field>> {
    find_field(fields.iter().filter(|field| field.reach != Reach::Qualified), name)
}

/// Fails on the first feature that is present.
fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}

impl Scope for Binder<'_> {
    fn typer(&mut self) -> &mut Typer {
        &mut self.typer
    }

    fn column(&mut self, written: &ast::Name) -> Result<Expr> {
        self.column_or_variable(written)
    }

    fn has_routine(&self, call: &ast::Call) -> bool {
        self.names_routine(call)
    }

    fn routine(&mut self, call: &ast::Call, args: Vec<Argument>) -> Result<Expr> {
        self.call_routine(call, args)
    }

    fn field(&mut self, record: Expr, name: &str) -> Result<Expr> {
        self.field_of_row(record, name)
    }

    fn is_stored(&self, column: usize) -> bool {
        self.over_one_row.is_some() || self.stored.contains_key(&column)
    }

    fn foreign_columns(&mut self, exprs: &[Expr]) -> Vec<usize> {
        let read = expr::ids(exprs);
        if read.is_empty() || self.over_one_row.is_some() {
            return Vec::new();
        }
        read.intersection(&self.foreign_ids()).copied().collect()
    }

    fn data_type(&self, written: &ast::TypeName) -> Result<Type> {
        match self.within.is_some() || self.over_one_row.is_some() {
            true => types::stored_type(written, self.catalog),
            false => data_type(written, self.catalog),
        }
    }

    fn constrain(&mut self, value: Expr, to: &ast::TypeName) -> Result<Expr> {
        let domain = to.name.user_type(self.catalog).and_then(|own| own.domain());
        let declared = domain.map(|own| lg_value::Derived::declared(own.value.collation)).unwrap_or_default();
        let result = self.within_domain(value, to)?.collated(declared);
        Ok(if self.marks_casts { self.mark_cast(result, to) } else { result })
    }

    fn intercept(&mut self, expr: &ast::Expr) -> Result<Option<Expr>> {
        self.note_expr(expr)?;
        if matches!(expr, ast::Expr::Param(number) if *number > MAX_PARAMS) {
            return Err(error!(LIMIT_EXCEEDED, "a statement can have at most {MAX_PARAMS} parameters"));
        }
        if let Some((_, key)) = self.level().grouped.iter().find(|(written, _)| written == expr) {
            return Ok(Some(key.clone()));
        }
        if let ast::Expr::Cast(operand, to) = expr
            && let Some(own) = to.name.user_type(self.catalog).filter(|own| own.domain().is_some())
        {
            self.before_cast_to_domain(operand, own.oid)?;
        }
        refuse([(
            self.marks_casts && declaration::leaves_no_mark(expr),
            "following a declaration through this call",
        )])?;
        if let Some(bound) = self.subquery(expr)? {
            return Ok(Some(bound));
        }
        if let ast::Expr::Call(call) = expr
            && let Some(bound) = self.aggregate_or_window(call)?
        {
            return Ok(Some(bound));
        }
        if let ast::Expr::Call(call) = expr
            && let Some(bound) = self.typeof_domain(call)?
        {
            return Ok(Some(bound));
        }
        self.system.intercept(self, expr)
    }

    fn guards(&mut self) -> Option<&mut Vec<Expr>> {
        self.levels.last_mut().map(|level| &mut level.guards)
    }

    fn function(&mut self, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>> {
        match self.set_function(name, args)? {
            Some(bound) => Ok(Some(bound)),
            None if let Some(bound) = self.extension_function(name, args)? => Ok(Some(bound)),
            None => {
                let bound = self.system.function(&mut self.typer, name, args)?;
                self.routines.follows_set_config |= bound.as_ref().is_some_and(|own| self.configures(own));
                Ok(bound)
            }
        }
    }
}
