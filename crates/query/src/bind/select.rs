//! One `SELECT`, clause by clause.
//!
//! All its expressions are bound over the columns of `FROM` first, since only then is it known whether
//! the query groups. The operators are then stacked in the order in which SQL defines them to run.

use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Comparison, Expr, Kind, Type};

use super::{Binder, Clause, Field, Reach, Relation, constants, query, refuse, steps};
use crate::Effect;
use crate::plan::{Column, Ids, Op, Plan, Rooted, SortKey, Window, WindowCall, WindowFunction, expr};

/// PostgreSQL's limit.
pub(super) const MAX_OUTPUTS: usize = 1664;

/// An item of the select list, with `*` expanded.
pub struct Output<'q> {
    pub name: String,
    pub source: Source<'q>,
}

#[derive(Clone, PartialEq)]
pub enum Source<'q> {
    Written(&'q ast::Expr),
    Field(Expr),
}

/// The select list, then whatever else the rows are sorted by.
struct Targets<'q> {
    all: Vec<(String, Expr)>,
    shown: usize,
    /// How each was written, if it was.
    written: Vec<Option<&'q ast::Expr>>,
}

impl Binder<'_> {
    /// Also returns the conditions of its `WHERE` that act, which the caller must still test.
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order: &[ast::SortBy],
    ) -> Result<(Relation, Vec<Expr>)> {
        let (mut plan, mut attempts) = (self.from(&select.from)?, Vec::new());
        self.name_windows(&select.windows)?;
        if select.from.is_empty()
            && select.outputs.iter().any(|item| matches!(item, ast::Output::Star { table: None, .. }))
        {
            return Err(error!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid"));
        }
        let mut outputs = self.outputs(&select.outputs)?;
        let sets = self.group_by(&select.group_by, &mut outputs)?;
        let key_steps = std::mem::take(&mut self.level().steps);
        let mut targets = Targets { all: Vec::new(), shown: outputs.len(), written: Vec::new() };
        for Output { name, source } in outputs {
            let (written, expr) = match source {
                Source::Written(written) => (Some(written), lg_bind::bind(self, written)?),
                Source::Field(expr) => (None, expr),
            };
            targets.all.push((name, expr));
            targets.written.push(written);
        }
        // Grouping and projecting replace the outputs with columns, which two of them may share.
        let collations = Vec::from_iter(targets.all.iter().map(|(_, expr)| expr.collation));
        // The first use of a parameter decides its type, so these are bound in PostgreSQL's order, not as they run.
        let output_steps = std::mem::take(&mut self.level().steps);
        if let Some(selection) = &select.filter {
            let keys = std::mem::take(&mut self.level().grouped);
            let mut conditions = self.conditions(selection, Clause::Scalar("WHERE"))?;
            attempts.extend(conditions.extract_if(.., |condition| self.is_attempt(condition)));
            (plan, self.level().grouped) = (self.attach_subqueries(plan).filter(conditions), keys);
        }
        plan = key_steps.into_iter().fold(plan, Plan::then);
        // It stays in one piece, as all of it may be a key.
        let bind_having = |written| {
            let bound = self.in_clause(Clause::Having, |binder| lg_bind::bind(binder, written))?;
            self.typer.condition(bound, "HAVING")
        };
        let mut having = select.having.as_ref().map(bind_having).transpose()?;
        let having_steps = self.level().steps.len();
        self.level().steps.extend(output_steps);

        let sorted = order
            .iter()
            .map(|item| self.target(&item.expr, "ORDER BY", &mut targets))
            .collect::<Result<Vec<_>>>()?;
        let distinct_on = (select.distinct.iter().flatten())
            .map(|item| self.target(item, "DISTINCT ON", &mut targets))
            .collect::<Result<Vec<_>>>()?;

        let level = self.level();
        let mut reductions = steps::adds(&level.windows);
        reductions.extend(level.aggregates.iter().map(|(column, _)| column.id));
        let groups =
            sets.is_some() || having.is_some() || !level.aggregates.is_empty() || !level.groupings.is_empty();
        let reshapes =
            groups || !reductions.is_empty() || level.expand.is_some() || select.distinct.is_some();
        if reshapes && !attempts.is_empty() {
            return Err(crate::misplaced_call());
        } else if groups {
            let later = targets.all.iter_mut().map(|(_, expr)| expr).chain(&mut having);
            plan = self.group(plan, sets.unwrap_or_else(|| vec![Vec::new()]), later.collect())?;
        }
        for expr in
            targets.all.iter_mut().map(|(_, expr)| expr).chain(&mut having).filter(|_| !reductions.is_empty())
        {
            constants::drop_from_dead_branches(expr, &reductions);
        }
        plan = self.level().steps.drain(..having_steps).fold(plan, Plan::then).filter(Vec::from_iter(having));
        plan = self.attach_windows(plan);

        let distinct = select.distinct.is_some() && distinct_on.is_empty();
        if distinct && targets.all.len() > targets.shown {
            return Err(error!(
                INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            ));
        }
        let compared = |index| distinct || sorted.contains(&index) || distinct_on.contains(&index);
        let items = self.set_columns(&targets)?;
        // Sets that do not decide the order are expanded after it, so that their items keep their own.
        let sorts_items =
            |(index, (_, expr)): (usize, &(String, Expr))| compared(index) && expr::reads(expr, &items);
        let expand_last =
            !items.is_empty() && !order.is_empty() && !targets.all.iter().enumerate().any(sorts_items);
        plan = self.level().expand.take_if(|_| !expand_last).into_iter().fold(plan, Plan::then);
        for (_, (_, expr)) in targets.all.iter_mut().enumerate().filter(|(index, _)| compared(*index)) {
            *expr = self.typer.settle(expr.clone())?;
        }
        plan = self.project(plan, &mut targets, |index| !expand_last || compared(index));
        let column = |index: &usize| targets.all[*index].1.clone();
        let keys = sorted
            .iter()
            .zip(order)
            .map(|(index, item)| sort_key(column(index), item))
            .collect::<Result<Vec<_>>>()?;
        if distinct {
            let column =
                |(_, expr): &(String, Expr)| Some(Column::new(expr::as_column(expr)?, expr.ty.clone()));
            plan = query::distinct(plan, &Vec::from_iter(targets.all.iter().filter_map(column)))?;
        } else if !distinct_on.is_empty() {
            plan = self.first_of_each(plan, distinct_on.iter().map(column).collect(), &keys)?;
        }
        plan = sort(plan, keys);
        targets.all.truncate(targets.shown);
        if let Some(expand) = self.level().expand.take() {
            plan = self.expand_after_sort(plan, expand);
            plan = self.project(plan, &mut targets, |_| true);
        }
        targets.all.iter_mut().zip(collations).for_each(|((_, expr), own)| expr.collation = own.of_column());
        Ok((Relation { plan, outputs: targets.all }, attempts))
    }

    /// Whether it is a call that acts and says whether it could, such as `pg_try_advisory_lock`.
    fn is_attempt(&self, condition: &Expr) -> bool {
        matches!(condition.kind, Kind::External(id) if self.system.effect(id) == Effect::Acts)
            && !expr::calls_routine(condition)
            && condition.args.iter().all(|arg| self.system.effect_of(arg) == Effect::None)
    }

    /// The windows, after the steps that they may read and before those that read them.
    fn attach_windows(&mut self, plan: Plan) -> Plan {
        let level = self.level();
        let late = steps::take_dependent(&mut level.steps, steps::adds(&level.windows));
        level.steps.drain(..).chain(level.windows.drain(..)).chain(late).fold(plan, Plan::then)
    }

    /// The columns that set-returning functions fill. They do so for every row, so no branch may hide one.
    fn set_columns(&mut self, targets: &Targets) -> Result<Ids> {
        let items = steps::adds(self.level().expand.as_slice());
        let mut hides = |part: &Expr| {
            matches!(part.kind, Kind::Case | Kind::Switch | Kind::Coalesce) && expr::reads(part, &items)
        };
        let hidden = !items.is_empty() && targets.all.iter().any(|(_, target)| target.any(&mut hides));
        refuse([(hidden, "a set-returning function in CASE or COALESCE")]).map(|()| items)
    }

    /// Computes the `wanted` targets and points them at their columns. Those that are untyped get no column:
    /// a `UNION` or an `INSERT` may still give them a type.
    fn project(&mut self, plan: Plan, targets: &mut Targets, wanted: impl Fn(usize) -> bool) -> Plan {
        let chosen = targets
            .all
            .iter_mut()
            .enumerate()
            .filter(|(index, (_, expr))| wanted(*index) && expr.ty != Type::Unknown);
        let chosen: Vec<_> = chosen.map(|(_, target)| target).collect();
        let Rooted { plan, columns } =
            self.materialize(plan, chosen.iter().map(|(name, expr)| (name.as_str(), expr.clone())));
        chosen.into_iter().zip(columns).for_each(|((_, expr), column)| *expr = column.expr());
        plan
    }

    /// `DISTINCT ON`.
    fn first_of_each(&mut self, plan: Plan, partition: Vec<Expr>, order: &[SortKey]) -> Result<Plan> {
        partition.iter().try_for_each(|key| check_equality(&key.ty))?;
        let leading = order.iter().take_while(|key| partition.contains(key.expr.sorted_value())).count();
        if leading < order.len()
            && !partition.iter().all(|key| order[..leading].iter().any(|own| own.expr.sorted_value() == key))
        {
            return Err(error!(
                INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            ));
        }
        let (numbered, number) = self.number_rows(plan, partition, order.to_vec());
        Ok(numbered.filter(vec![expr::compare(Comparison::Eq, number.expr(), expr::int(1))]))
    }

    pub(super) fn number_rows(
        &mut self,
        plan: Plan,
        partition: Vec<Expr>,
        order: Vec<SortKey>,
    ) -> (Plan, Column) {
        let number = self.names.column("row_number", Type::Int8);
        let call = WindowCall {
            function: WindowFunction::RowNumber,
            args: Vec::new(),
            filter: None,
            frame: super::window::WHOLE,
        };
        (plan.then(Op::Window(Window { partition, order, calls: vec![(number.clone(), call)] })), number)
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
                ast::Output::Star { table, span } => {
                    let fields: Vec<_> = match table {
                        None => self
                            .level()
                            .fields
                            .iter()
                            .filter(|field| field.reach == Reach::Plain)
                            .cloned()
                            .collect(),
                        Some(row) if let Some(fields) = self.fields_of_variable(row) => fields?,
                        Some(table) => {
                            let fields = self.table_fields(&table.name)?.into_iter();
                            fields.filter(|field| field.reach != Reach::Named).cloned().collect()
                        }
                    };
                    fields.iter().for_each(|field| self.require_to_read(field));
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
    fn target<'q>(&mut self, item: &'q ast::Expr, clause: &str, targets: &mut Targets<'q>) -> Result<usize> {
        if let Some(index) = ordinal(item, clause, targets.shown)? {
            return Ok(index);
        }
        if let ast::Expr::Column(name) = item
            && let Some(name) = name.bare()
        {
            let mut named = (0..targets.shown).filter(|&index| targets.all[index].0 == name);
            if let Some(first) = named.next() {
                let written_alike = |other: usize| {
                    targets.written[first].is_some() && targets.written[other] == targets.written[first]
                };
                if named.any(|other| targets.all[other].1 != targets.all[first].1 && !written_alike(other)) {
                    return Err(error!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous"));
                }
                return Ok(first);
            }
        }
        if let Some(index) = targets.written.iter().position(|written| *written == Some(item)) {
            return self.note_repeated(item).map(|()| index);
        }
        let bound = self.typed(item)?;
        Ok(targets.all.iter().position(|(_, target)| *target == bound).unwrap_or_else(|| {
            targets.all.push((lg_bind::column_name(item), bound));
            targets.written.push(Some(item));
            targets.all.len() - 1
        }))
    }

    /// `ORDER BY` on anything but a `SELECT`: it sees only the result's columns.
    pub(super) fn sort_result(&mut self, relation: Relation, order: &[ast::SortBy]) -> Result<Relation> {
        let (headings, rooted) = self.settle(relation)?;
        let Relation { plan, outputs } = Relation::new(headings, rooted);
        let field =
            |(name, expr): &(String, Expr)| Field::new(None, name.clone(), expr.clone(), Reach::Plain);
        self.level().fields = outputs.iter().map(field).collect();
        self.level().clause = Clause::Scalar("ORDER BY");
        let mut targets =
            Targets { all: outputs.clone(), shown: outputs.len(), written: vec![None; outputs.len()] };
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

/// Rows can be grouped by values of this type.
pub fn check_equality(ty: &Type) -> Result<()> {
    match [Type::Json, Type::Void].iter().find(|lacking| ty.holds(lacking)) {
        Some(lacking) => {
            Err(error!(UNDEFINED_FUNCTION, "could not identify an equality operator for type {lacking}"))
        }
        None => Ok(()),
    }
}

fn sort_key(expr: Expr, item: &ast::SortBy) -> Result<SortKey> {
    let expr = expr.sortable()?;
    check_equality(&expr.ty)?;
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
