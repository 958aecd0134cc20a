//! One `SELECT`, clause by clause.
//!
//! All its expressions are bound over the columns of `FROM` first, since only then is it known whether
//! the query groups. The operators are then stacked in the order in which SQL defines them to run.

use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Comparison, Expr, Type};

use super::{Binder, Clause, Field, Reach, Relation, query, refuse};
use crate::plan::{Column, Op, Plan, Rooted, SortKey, Window, WindowCall, WindowFunction, expr};

/// PostgreSQL's limit.
const MAX_OUTPUTS: usize = 1664;

/// An item of the select list, with `*` expanded.
pub struct Output<'q> {
    pub name: String,
    pub source: Source<'q>,
}

pub enum Source<'q> {
    Written(&'q ast::Expr),
    Field(Expr),
}

/// The select list, then whatever else the rows are sorted by.
struct Targets {
    all: Vec<(String, Expr)>,
    shown: usize,
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, order: &[ast::SortBy]) -> Result<Relation> {
        let mut plan = self.from(&select.from)?;
        if let Some(selection) = &select.filter {
            let conditions = self.conditions(selection, Clause::Scalar("WHERE"))?;
            plan = self.attach_subqueries(plan).filter(conditions);
        }
        self.name_windows(&select.windows)?;
        let outputs = self.outputs(&select.outputs)?;
        let sets = self.group_by(&select.group_by, &outputs)?;
        plan = self.attach_subqueries(plan);
        let mut having =
            select.having.as_ref().map(|having| self.conditions(having, Clause::Having)).transpose()?;
        let having_subqueries = self.level().subqueries.len();

        let mut targets = Targets { all: Vec::new(), shown: outputs.len() };
        for Output { name, source } in outputs {
            let expr = match source {
                Source::Written(written) => lg_bind::bind(self, written)?,
                Source::Field(expr) => expr,
            };
            targets.all.push((name, expr));
        }
        let sorted = order
            .iter()
            .map(|item| self.target(&item.expr, "ORDER BY", &mut targets))
            .collect::<Result<Vec<_>>>()?;
        let distinct_on = (select.distinct.iter().flatten())
            .map(|item| self.target(item, "DISTINCT ON", &mut targets))
            .collect::<Result<Vec<_>>>()?;

        if sets.is_some() || having.is_some() || !self.level().aggregates.is_empty() {
            let later = targets.all.iter_mut().map(|(_, expr)| expr).chain(having.iter_mut().flatten());
            plan = self.group(plan, sets.unwrap_or_else(|| vec![Vec::new()]), later.collect())?;
        }
        let rest = self.level().subqueries.split_off(having_subqueries);
        plan = self.attach_subqueries(plan).filter(having.unwrap_or_default());
        self.level().subqueries = rest;
        plan = self.attach_subqueries(plan);
        plan = self.level().stages.drain(..).fold(plan, Plan::then);

        let distinct = select.distinct.is_some() && distinct_on.is_empty();
        if distinct && targets.all.len() > targets.shown {
            return Err(error!(
                INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            ));
        }
        let compared = |index| distinct || sorted.contains(&index) || distinct_on.contains(&index);
        let (mut plan, columns) = self.project(plan, &mut targets, compared)?;
        let column =
            |index: &usize| columns[*index].as_ref().map_or_else(|| expr::null(Type::Text), Column::expr);
        let keys = sorted
            .iter()
            .zip(order)
            .map(|(index, item)| sort_key(column(index), item))
            .collect::<Result<Vec<_>>>()?;
        if distinct {
            plan = query::distinct(plan, &columns.iter().flatten().cloned().collect::<Vec<_>>());
        } else if !distinct_on.is_empty() {
            plan = self.first_of_each(plan, distinct_on.iter().map(column).collect(), &keys)?;
        }
        targets.all.truncate(targets.shown);
        Ok(Relation { plan: sort(plan, keys), outputs: targets.all })
    }

    /// Computes the targets and points them at their columns. Those that are untyped, and not
    /// `compared`, get no column: a `UNION` or an `INSERT` may still give them a type.
    fn project(
        &mut self,
        plan: Plan,
        targets: &mut Targets,
        compared: impl Fn(usize) -> bool,
    ) -> Result<(Plan, Vec<Option<Column>>)> {
        for (_, (_, expr)) in targets.all.iter_mut().enumerate().filter(|(index, _)| compared(*index)) {
            *expr = self.typer.settle(expr.clone())?;
        }
        let typed = targets.all.iter().filter(|(_, expr)| expr.ty != Type::Unknown);
        let Rooted { plan, columns } =
            self.materialize(plan, typed.map(|(name, expr)| (name.as_str(), expr.clone())));
        let mut columns = columns.into_iter();
        let point = |(_, expr): &mut (String, Expr)| {
            (expr.ty != Type::Unknown)
                .then(|| columns.next())
                .flatten()
                .inspect(|column| *expr = column.expr())
        };
        Ok((plan, targets.all.iter_mut().map(point).collect()))
    }

    /// `DISTINCT ON`.
    fn first_of_each(&mut self, plan: Plan, partition: Vec<Expr>, order: &[SortKey]) -> Result<Plan> {
        if order.iter().take(partition.len()).any(|key| !partition.contains(&key.expr)) {
            return Err(error!(
                INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            ));
        }
        let number = self.names.column("row_number", Type::Int8);
        let call = WindowCall {
            function: WindowFunction::RowNumber,
            args: Vec::new(),
            filter: None,
            frame: super::window::WHOLE,
        };
        let window = Window { partition, order: order.to_vec(), calls: vec![(number.clone(), call)] };
        Ok(plan.then(Op::Window(window)).filter(vec![expr::compare(
            Comparison::Eq,
            number.expr(),
            expr::int(1),
        )]))
    }

    pub(super) fn outputs<'q>(&mut self, items: &'q [ast::Output]) -> Result<Vec<Output<'q>>> {
        let of_field =
            |field: &Field| Output { name: field.name.clone(), source: Source::Field(field.expr.clone()) };
        let mut outputs = Vec::new();
        for item in items {
            match item {
                ast::Output::Expr { expr, alias } => {
                    let name = alias.clone().unwrap_or_else(|| lg_bind::column_name(expr));
                    outputs.push(Output { name, source: Source::Written(expr) })
                }
                ast::Output::Star { table: None, .. } if self.level().fields.is_empty() => {
                    return Err(error!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid"));
                }
                ast::Output::Star { table, span } => {
                    let fields: Vec<_> = match table {
                        None => self
                            .level()
                            .fields
                            .iter()
                            .filter(|field| field.reach == Reach::Plain)
                            .cloned()
                            .collect(),
                        Some(table) => {
                            let fields = self.table_fields(&table.name)?.into_iter();
                            fields.filter(|field| field.reach != Reach::Named).cloned().collect()
                        }
                    };
                    self.note_star(*span, &fields);
                    outputs.extend(fields.iter().map(of_field));
                }
            }
            if outputs.len() > MAX_OUTPUTS {
                return Err(error!(TOO_MANY_COLUMNS, "target lists can have at most {MAX_OUTPUTS} entries"));
            }
        }
        Ok(outputs)
    }

    /// The target that an item of `ORDER BY` or `DISTINCT ON` stands for. It adds one if need be.
    fn target(&mut self, item: &ast::Expr, clause: &str, targets: &mut Targets) -> Result<usize> {
        if let Some(index) = ordinal(item, clause, targets.shown)? {
            return Ok(index);
        }
        if let ast::Expr::Column(name) = item
            && let Some(name) = name.bare()
        {
            let mut named = (0..targets.shown).filter(|&index| targets.all[index].0 == name);
            if let Some(first) = named.next() {
                if named.any(|other| targets.all[other].1 != targets.all[first].1) {
                    return Err(error!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous"));
                }
                return Ok(first);
            }
        }
        let bound = self.typed(item)?;
        Ok(targets.all.iter().position(|(_, target)| *target == bound).unwrap_or_else(|| {
            targets.all.push((lg_bind::column_name(item), bound));
            targets.all.len() - 1
        }))
    }

    /// `ORDER BY` on anything but a `SELECT`: it sees only the result's columns.
    pub(super) fn sort_result(&mut self, relation: Relation, order: &[ast::SortBy]) -> Result<Relation> {
        let (headings, rooted) = self.settle(relation)?;
        let Relation { plan, outputs } = Relation::new(headings, rooted);
        let field = |(name, expr): &(String, Expr)| Field {
            table: None,
            name: name.clone(),
            expr: expr.clone(),
            reach: Reach::Plain,
        };
        self.level().fields = outputs.iter().map(field).collect();
        self.level().clause = Clause::Scalar("ORDER BY");
        let mut targets = Targets { all: outputs.clone(), shown: outputs.len() };
        let mut keys = Vec::new();
        for item in order {
            let index = self.target(&item.expr, "ORDER BY", &mut targets)?;
            keys.push(sort_key(targets.all[index].1.clone(), item)?);
        }
        Ok(Relation { plan: sort(self.attach_subqueries(plan), keys), outputs })
    }

    /// `ORDER BY` inside a function call.
    pub(super) fn sort_keys(&mut self, items: &[ast::SortBy]) -> Result<Vec<SortKey>> {
        items.iter().map(|item| sort_key(self.typed(&item.expr)?, item)).collect()
    }
}

fn sort(plan: Plan, keys: Vec<SortKey>) -> Plan {
    if keys.is_empty() { plan } else { plan.then(Op::Sort { keys, keep: None }) }
}

fn sort_key(expr: Expr, item: &ast::SortBy) -> Result<SortKey> {
    refuse([(expr.ty == Type::Jsonb, "sorting jsonb")])?;
    if expr.ty == Type::Json {
        return Err(error!(UNDEFINED_FUNCTION, "could not identify an ordering operator for type json"));
    }
    let descending = item.descending;
    Ok(SortKey { expr, descending, nulls_first: item.nulls_first.unwrap_or(descending) })
}

/// The output that a literal number names, counted from 0.
pub fn ordinal(item: &ast::Expr, clause: &str, outputs: usize) -> Result<Option<usize>> {
    let ast::Expr::Literal(literal, _) = item else { return Ok(None) };
    let position = match literal {
        ast::Literal::Number(digits) => digits.parse::<i32>().ok(),
        _ => None,
    };
    match position {
        None => Err(error!(SYNTAX_ERROR, "non-integer constant in {clause}")),
        Some(position) if (1..=outputs as i32).contains(&position) => Ok(Some(position as usize - 1)),
        Some(position) => {
            Err(error!(INVALID_COLUMN_REFERENCE, "{clause} position {position} is not in select list"))
        }
    }
}
