//! What surrounds a `SELECT`: `WITH`, set operations, `VALUES`, `ORDER BY` and `LIMIT`.

use lg_syntax::ast::{self, Body, SetOperator, Walk};
use lg_types::{Error, Result, error};
use lg_value::typing::common_type;
use lg_value::{Coercion, Comparison, Expr, Type};

use super::recursion::{self, mentions};
use super::select::check_equality;
use super::types::declared_columns;
use super::{Binder, Clause, Relation, refuse};
use crate::plan::{Call, Column, Op, Plan, Recursive, Reduce, Rooted, SetCall, Source, expr};

/// A `WITH` query. Each reference gets its own copy of the plan.
pub struct Cte {
    name: String,
    headings: Vec<String>,
    /// `None` for a write that returns nothing.
    rooted: Option<Rooted>,
}

impl Binder<'_> {
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Relation> {
        if let Some(clause) = self.over_one_row {
            return Err(Error::unsupported(format_args!("a subquery in {clause}")));
        }
        self.count_relation(1)?;
        let (outer_ctes, mut late) = (self.with(&query.with, query)?, Vec::new());
        let mut relation = match &query.body {
            Body::Select(select) => self.in_level(|binder| binder.locked_select(select, query, &mut late))?,
            _ if !query.locks.is_empty() => {
                return Err(Error::unsupported("FOR UPDATE or FOR SHARE with VALUES or a set operation"));
            }
            Body::Write(_) => {
                return Err(error!(
                    FEATURE_NOT_SUPPORTED,
                    "WITH clause containing a data-modifying statement must be at the top level"
                ));
            }
            Body::Values(rows) => self.in_level(|binder| binder.values(rows))?,
            Body::SetOperation { operator, all, left, right } => {
                let sides = vec![self.query(left)?, self.query(right)?];
                self.set_operation(*operator, *all, sides)?
            }
        };
        if !query.order.is_empty() && !matches!(query.body, Body::Select(_)) {
            relation = self.in_level(|binder| binder.sort_result(relation, &query.order))?;
        }
        let limit = self.in_level(|binder| binder.limit(query))?;
        relation.plan = self.limited(relation.plan, limit, late);
        self.ctes.truncate(outer_ctes);
        Ok(relation)
    }

    /// Brings the `WITH` queries of `within` into scope. Returns how many were in scope before.
    pub(super) fn with(&mut self, with: &Option<ast::With>, within: &dyn Walk) -> Result<usize> {
        let (outer, may_write) = (self.ctes.len(), std::mem::take(&mut self.with_may_write));
        let Some(with) = with else { return Ok(outer) };
        for (index, cte) in with.queries.iter().enumerate() {
            if with.recursive {
                self.unless_older(recursion::check_order(cte, &with.queries[index + 1..]))?;
            }
            let cte = match &cte.query.body {
                Body::Write(write)
                    if may_write && !(with.recursive && mentions(cte, &cte.alias.name) > 0) =>
                {
                    self.writing_cte(&cte.alias, write)?
                }
                _ => self.cte(cte, with.recursive, within)?,
            };
            if self.ctes[outer..].iter().any(|earlier| earlier.name == cte.name) {
                return Err(error!(
                    DUPLICATE_ALIAS,
                    "WITH query name \"{}\" specified more than once", cte.name
                ));
            }
            self.ctes.push(cte);
        }
        Ok(outer)
    }

    /// 0.1.0 did not make this check.
    fn unless_older(&mut self, check: Result<()>) -> Result<()> {
        check.or_else(|misuse| self.typer.keeps_old_rule().then_some(()).ok_or(misuse))
    }

    fn values(&mut self, values: &[Vec<ast::Expr>]) -> Result<Relation> {
        self.level().clause = Clause::Scalar("VALUES");
        let width = values.first().map_or(0, Vec::len);
        let mut rows = Vec::new();
        for row in values {
            if row.len() != width {
                return Err(error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
            }
            let exprs = row.iter().map(|expr| lg_bind::bind(self, expr)).collect::<Result<Vec<_>>>()?;
            let outputs = exprs.into_iter().zip(1..).map(|(expr, number)| (format!("column{number}"), expr));
            rows.push(Relation { plan: self.attach_subqueries(Plan::unit()), outputs: outputs.collect() });
        }
        let (headings, mut union) = self.union(rows, "VALUES")?;
        if let Op::Union { columns, sources } = &mut union.plan.op
            && union.plan.inputs.iter().all(Plan::is_unit)
        {
            union.plan =
                Plan::new(Op::Values { columns: columns.clone(), rows: std::mem::take(sources) }, Vec::new());
        }
        Ok(Relation::new(headings, union))
    }

    /// The rows of all `parts`, converted to their common types.
    fn union(&mut self, parts: Vec<Relation>, construct: &str) -> Result<(Vec<String>, Rooted)> {
        let first = parts.first().ok_or_else(|| error!(SYNTAX_ERROR, "{construct} needs a row"))?;
        let headings: Vec<String> = first.outputs.iter().map(|(name, _)| name.clone()).collect();
        if parts.iter().any(|part| part.outputs.len() != headings.len()) {
            return Err(error!(SYNTAX_ERROR, "each {construct} query must have the same number of columns"));
        }
        let mut columns = Vec::new();
        let mut sources = vec![Vec::new(); parts.len()];
        for (index, name) in headings.iter().enumerate() {
            let exprs = parts.iter().map(|part| part.outputs[index].1.clone()).collect();
            let (exprs, ty) = self.typer.unify(exprs, construct)?;
            columns.push(self.names.column(name, ty).collated(lg_value::Derived::among(&exprs)));
            sources.iter_mut().zip(exprs).for_each(|(source, expr)| source.push(expr));
        }
        let inputs = parts.into_iter().map(|part| part.plan).collect();
        let plan = Plan::new(Op::Union { columns: columns.clone(), sources }, inputs);
        Ok((headings, Rooted { plan, columns }))
    }

    /// `INTERSECT` and `EXCEPT` group the union of both sides, and count each side's copies of a row.
    fn set_operation(&mut self, op: SetOperator, all: bool, mut sides: Vec<Relation>) -> Result<Relation> {
        if sides.iter().all(|side| side.outputs.is_empty()) {
            // Grouping by nothing would make a row out of none.
            sides.iter_mut().for_each(|side| side.outputs.push((String::new(), expr::int(0))));
            return Ok(Relation { outputs: Vec::new(), ..self.set_operation(op, all, sides)? });
        }
        if op == SetOperator::Union {
            let (headings, Rooted { plan, columns }) = self.union(sides, "UNION")?;
            let plan = if all { plan } else { distinct(plan, &columns)? };
            return Ok(Relation::new(headings, Rooted { plan, columns }));
        }
        for (side, relation) in sides.iter_mut().enumerate() {
            let mark = |own| if own == side { expr::int(1) } else { expr::null(Type::Int8) };
            relation.outputs.extend([0, 1].map(|own| (String::new(), mark(own))));
        }
        let (headings, Rooted { plan, mut columns }) =
            self.union(sides, &format!("{op:?}").to_uppercase())?;
        let marks = columns.split_off(columns.len() - 2);
        let count = |mark: &Column| {
            (self.names.column("copies", Type::Int8), Call::new(Reduce::Count, vec![mark.expr()]))
        };
        let counts: Vec<_> = marks.iter().map(count).collect();
        let [left, right] = [0, 1].map(|side| counts[side].0.expr());
        let plan = plan.aggregate(identity(&columns)?, counts);
        let copies = match op {
            SetOperator::Intersect => {
                let fewer = expr::compare(Comparison::Lt, left.clone(), right.clone());
                Expr::new(lg_value::Kind::Case, Type::Int8, vec![fewer, left, right])
            }
            _ if all => self.typer.call("-", vec![left, right])?,
            _ => self.typer.call("-", vec![expr::int(1), right])?,
        };
        let plan = if all {
            let series = SetCall::Series([expr::int(1), copies, expr::int(1)]);
            plan.then(Op::Expand {
                calls: vec![(self.names.column("copy", Type::Int8), series)],
                ordinal: None,
            })
        } else {
            plan.filter(vec![expr::compare(Comparison::Gt, copies, expr::int(0))])
        };
        Ok(Relation::new(headings, Rooted { plan, columns }))
    }

    fn limit(&mut self, query: &ast::Query) -> Result<Option<Op>> {
        if query.limit.is_none() && query.offset.is_none() {
            return Ok(None);
        }
        self.level().clause = Clause::Scalar("LIMIT");
        let mut number = |written: &Option<ast::Expr>, default| {
            let bound = written.as_ref().map_or(Ok(default), |written| lg_bind::bind(self, written))?;
            self.typer.coerce(bound, &Type::Int8, Coercion::Assignment)
        };
        let limit = Op::Limit {
            count: number(&query.limit, expr::null(Type::Int8))?,
            offset: number(&query.offset, expr::int(0))?,
        };
        refuse([(!self.level().steps.is_empty(), "a subquery in LIMIT or OFFSET")])?;
        Ok(Some(limit))
    }

    fn cte(&mut self, cte: &ast::NamedQuery, recursive: bool, within: &dyn Walk) -> Result<Cte> {
        let name = cte.alias.name.clone();
        let (mut headings, mut rooted) = if recursive && mentions(&cte.query, &name) > 0 {
            self.recursive(&name, cte)?
        } else {
            self.settled_query(&cte.query)?
        };
        rename(&mut headings, &cte.alias)?;
        refuse([(
            rooted.plan.any_expr(expr::varies) && !rooted.plan.stands_alone() && mentions(within, &name) > 1,
            "naming twice a volatile WITH query that reads an outer query's columns",
        )])?;
        let runs_once = rooted.plan.any_expr(expr::is_volatile)
            || self.leases(&rooted.plan)
            || mentions(within, &name) > 1
                && (cte.materialized == Some(true) || rooted.plan.depends_on_order());
        if runs_once && rooted.plan.stands_alone() {
            let like = rooted.columns.clone();
            let source = Source::Shared(self.share(rooted));
            rooted = self.held(source, &headings, like.into_iter());
        } else if cte.materialized == Some(true) {
            // No condition moves beneath a limit, so none sees a row that this query rejects.
            rooted.plan = rooted.plan.then(Op::Limit { offset: expr::int(0), count: expr::null(Type::Int8) });
        }
        Ok(Cte { name, headings, rooted: Some(rooted) })
    }

    fn writing_cte(&mut self, alias: &ast::Alias, write: &ast::Data) -> Result<Cte> {
        self.count_relation(1)?;
        let (relation, returns) = self.data(write)?;
        let (mut headings, rooted) = self.settle(relation)?;
        rename(&mut headings, alias)?;
        let like = rooted.columns.clone();
        self.writes.push(self.shared.len());
        let source = Source::Shared(self.shared.len());
        self.shared.push(rooted);
        let rooted = returns.then(|| self.held(source, &headings, like.into_iter()));
        Ok(Cte { name: alias.name.clone(), headings, rooted })
    }

    fn recursive(&mut self, name: &str, cte: &ast::NamedQuery) -> Result<(Vec<String>, Rooted)> {
        let query = &cte.query;
        self.unless_older(recursion::check_references(query, name))?;
        let Body::SetOperation { operator: SetOperator::Union, all, left, right } = &query.body else {
            return Err(error!(
                INVALID_RECURSION,
                "recursive query \"{name}\" does not have the form non-recursive-term UNION [ALL] recursive-term"
            ));
        };
        let trimmed = !query.order.is_empty() || query.limit.is_some() || query.offset.is_some();
        refuse([
            (trimmed || query.with.is_some(), "WITH, ORDER BY or LIMIT around a recursive query"),
            (!query.locks.is_empty(), "FOR UPDATE or FOR SHARE in a recursive query"),
        ])?;
        let first = self.query(left)?;
        let (mut headings, first) = self.settle(first)?;
        rename(&mut headings, &cte.alias)?;
        // A literal's length or scale must not bind the later rounds.
        let types: Vec<Type> = first.columns.iter().map(|column| column.ty.unlimited()).collect();
        let table = self.names.count();
        // One that a table or a cast has declared does, and they must keep it.
        let declared = declared_columns(&first.plan, &self.shared);
        let seen = first.columns.iter().zip(&types).map(|(own, ty)| {
            if declared.contains(&own.id) && own.ty.modifier() != -1 { &own.ty } else { ty }
        });
        let seen: Vec<_> = seen.cloned().collect();
        let mut step = self.recursive_term(name, &headings, table, &first.columns, &seen, right)?;
        let mut pairs = seen.iter().zip(&step.outputs);
        if let Some((ty, (heading, next))) =
            pairs.find(|(ty, (_, next))| ty.modifier() != -1 && next.ty != **ty)
        {
            // Another recursion's columns have lost their lengths here, so they may well agree in PostgreSQL.
            let recurses = |plan: &Plan| plan.ops().iter().any(|op| matches!(op, Op::Recursive(_)));
            let may_agree = recurses(&step.plan) || self.shared.iter().any(|rooted| recurses(&rooted.plan));
            if !may_agree && !self.typer.keeps_old_rule() {
                return Err(changes_type(name, heading, ty, &next.ty));
            }
            step = self.recursive_term(name, &headings, table, &first.columns, &types, right)?;
        }
        let mut sources = [Vec::new(), Vec::new()];
        for ((ty, start), (heading, next)) in types.iter().zip(&first.columns).zip(step.outputs) {
            if common_type([ty, &next.ty], "UNION")?.unlimited() != *ty {
                return Err(changes_type(name, &heading, ty, &next.ty));
            }
            sources[0].push(expr::cast(start.expr(), ty));
            sources[1].push(self.typer.coerce(next, ty, Coercion::Implicit)?);
        }
        let columns: Vec<_> = headings
            .iter()
            .zip(types)
            .zip(&first.columns)
            .map(|((name, ty), start)| self.names.column(name, ty).collated(start.collation))
            .collect();
        let distinct = !all;
        columns.iter().filter(|_| distinct).try_for_each(|column| check_equality(&column.ty))?;
        let recursive =
            Recursive { table, columns: columns.clone(), sources, step: Box::new(step.plan), distinct };
        Ok((headings, Rooted { plan: first.plan.then(Op::Recursive(recursive)), columns }))
    }

    /// It sees the rows of the round before, in the working `table`, with the types `seen`.
    fn recursive_term(
        &mut self,
        name: &str,
        headings: &[String],
        table: usize,
        first: &[Column],
        seen: &[Type],
        term: &ast::Query,
    ) -> Result<Relation> {
        let like = first.iter().zip(seen).map(|(start, ty)| Column { ty: ty.unlimited(), ..*start });
        let Rooted { plan, columns } = self.held(Source::Working(table), headings, like);
        let values = columns.iter().zip(seen).map(|(column, ty)| expr::cast(column.expr(), ty));
        let rooted = self.materialize(plan, headings.iter().map(String::as_str).zip(values));
        self.ctes.push(Cte { name: name.into(), headings: headings.into(), rooted: Some(rooted) });
        let step = self.query(term)?;
        self.ctes.pop();
        if step.outputs.len() != seen.len() {
            return Err(error!(SYNTAX_ERROR, "each UNION query must have the same number of columns"));
        }
        Ok(step)
    }

    pub(super) fn held(
        &mut self,
        source: Source,
        headings: &[String],
        like: impl Iterator<Item = Column>,
    ) -> Rooted {
        let columns: Vec<_> = headings
            .iter()
            .zip(like)
            .map(|(name, own)| self.names.column(name, own.ty).collated(own.collation))
            .collect();
        Rooted { plan: Plan::held(source, &columns), columns }
    }

    pub(super) fn is_cte(&self, name: &str) -> bool {
        self.ctes.iter().any(|cte| cte.name == name)
    }

    pub(super) fn cte_named(&mut self, name: &str) -> Result<Option<(Vec<String>, Rooted)>> {
        let Some(cte) = self.ctes.iter().rfind(|cte| cte.name == name) else { return Ok(None) };
        let silent =
            || error!(FEATURE_NOT_SUPPORTED, "WITH query \"{name}\" does not have a RETURNING clause");
        let rooted = cte.rooted.as_ref().ok_or_else(silent)?;
        let (headings, copy) = (cte.headings.clone(), rooted.renumbered(&mut self.names));
        for (own, copied) in rooted.columns.clone().iter().zip(&copy.columns) {
            self.pass_origin(own.id, copied.id);
            if let Some(&domain) = self.stored.get(&own.id) {
                self.stored.insert(copied.id, domain);
            }
        }
        self.count_relation(copy.plan.ops().len() / 4)?;
        Ok(Some((headings, copy)))
    }
}

fn changes_type(query: &str, column: &str, first: &Type, later: &Type) -> Error {
    error!(
        DATATYPE_MISMATCH,
        "recursive query \"{query}\" column \"{column}\" has type {first} in its first term but {later} later"
    )
}

/// Group keys that keep their columns' numbers.
fn identity(columns: &[Column]) -> Result<Vec<(Column, Expr)>> {
    let firsts = columns.iter().enumerate().filter(|(index, column)| !columns[..*index].contains(column));
    firsts.map(|(_, column)| check_equality(&column.ty).map(|()| (column.clone(), column.expr()))).collect()
}

pub fn distinct(plan: Plan, columns: &[Column]) -> Result<Plan> {
    Ok(plan.aggregate(identity(columns)?, Vec::new()))
}

/// Applies the column list of `AS t(a, b)`.
pub fn rename(headings: &mut [String], alias: &ast::Alias) -> Result<()> {
    if alias.columns.len() > headings.len() {
        return Err(error!(
            INVALID_COLUMN_REFERENCE,
            "table \"{}\" has {} columns available but {} columns specified",
            alias.name,
            headings.len(),
            alias.columns.len()
        ));
    }
    headings.iter_mut().zip(&alias.columns).for_each(|(heading, column)| heading.clone_from(column));
    Ok(())
}
