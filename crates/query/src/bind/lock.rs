//! `FOR UPDATE` and its kin, and the outputs that wait for a query's locks, order and limit.

use lg_syntax::ast::{self, LockStrength};
use lg_types::{Error, Mode, Result, error};
use lg_value::Expr;

use super::{Binder, Relation, refuse};
use crate::plan::{Column, Locked, Op, Plan, RowLock, expr};
use crate::{Effect, misplaced_call};

/// Columns that are computed only for the rows that a query returns.
pub(super) type Late = Vec<(Column, Expr)>;

/// The items of a `FROM` clause, with the joins that have no name taken apart.
fn leaves(item: &ast::FromItem) -> Vec<&ast::FromItem> {
    match (&item.source, &item.alias) {
        (ast::Source::Join(join), None) => [leaves(&join.left), leaves(&join.right)].concat(),
        _ => vec![item],
    }
}

fn name_of(item: &ast::FromItem) -> Option<&str> {
    match (&item.alias, &item.source) {
        (Some(alias), _) => Some(&alias.name),
        (None, ast::Source::Relation(name)) => Some(&name.name),
        (None, ast::Source::Function { call, .. }) => Some(&call.name.name),
        (None, _) => None,
    }
}

impl Binder<'_> {
    /// A `SELECT` up to its locks, and in `late` what it has left to compute.
    pub(super) fn locked_select(
        &mut self,
        select: &ast::Select,
        query: &ast::Query,
        late: &mut Late,
    ) -> Result<Relation> {
        let (Relation { mut plan, mut outputs }, attempts) = self.select(select, &query.order)?;
        let locked = self.locked(&plan, select, query)?;
        if !locked.is_empty() && !attempts.is_empty() {
            return Err(misplaced_call());
        }
        let locks = !locked.is_empty() || !attempts.is_empty();
        *late = self.postpone(&mut plan, !query.order.is_empty(), select.distinct.is_some(), locks)?;
        // After the sort, so that a limit stops them, and no lock is taken for a row that is not returned.
        for attempt in attempts {
            let outcome = self.names.column("outcome", attempt.ty.clone());
            plan = plan.compute(vec![(outcome.clone(), attempt)]).filter(vec![outcome.expr()]);
        }
        // Where PostgreSQL must sort, it too runs the subqueries first.
        if select.distinct.is_none()
            && (query.order.is_empty()
                || late.iter().any(|(_, value)| self.may_configure(value)) && self.index_gives_order(&plan))
        {
            let rows = if query.order.is_empty() { &mut plan } else { &mut plan.inputs[0] };
            let mut computed = late.iter_mut().peekable();
            let list = outputs.iter_mut().map(|(_, output)| {
                computed.next_if(|(column, _)| column.expr() == *output).map_or(output, |(_, value)| value)
            });
            // No call may be made for a row that is not returned.
            match locked.is_empty() && query.limit.is_none() {
                true => self.configure_before_subqueries(rows, list),
                false => self.name_missed_settings(rows, list),
            }
        }
        let plan = if locked.is_empty() { plan } else { plan.then(Op::Lock(locked)) };
        Ok(Relation { plan, outputs })
    }

    /// Whether it sorts the rows of one table by its key or by an index.
    pub(super) fn index_gives_order(&self, plan: &Plan) -> bool {
        let Op::Sort { keys, .. } = &plan.op else { return false };
        let mut rows = &plan.inputs[0];
        while matches!(rows.op, Op::Filter(_) | Op::Compute(_) | Op::Apply { .. }) {
            rows = &rows.inputs[0];
        }
        let Op::Scan(scan) = &rows.op else { return false };
        scan.candidates(&self.tables[scan.table], keys, &[]).iter().any(|way| way.sorted == keys.len())
    }

    /// PostgreSQL also computes the rows that `OFFSET` skips. But nobody would hear of a lease acquired for one.
    pub(super) fn limited(&self, plan: Plan, limit: Option<Op>, late: Late) -> Plan {
        let leases = late.iter().any(|(_, expr)| self.system.effect_of(expr) == Effect::Leases);
        match limit {
            Some(limit)
                if leases || matches!(&limit, Op::Limit { offset, .. } if *offset == expr::int(0)) =>
            {
                plan.then(limit).compute(late)
            }
            limit => limit.into_iter().fold(plan.compute(late), Plan::then),
        }
    }

    /// Takes out of a `SELECT`'s plan what it computes and does not sort by, if that acts or must see locked rows.
    fn postpone(&mut self, plan: &mut Plan, sorted: bool, distinct: bool, locks: bool) -> Result<Late> {
        let (mut node, mut compared) = (plan, Vec::new());
        while matches!(node.op, Op::Sort { .. }) && sorted && compared.is_empty()
            || matches!(node.op, Op::Aggregate(_) | Op::Window(_) | Op::Filter(_)) && distinct
        {
            compared.extend(node.op.exprs().into_iter().cloned());
            node = &mut node.inputs[0];
        }
        let (compared, given) =
            (expr::ids(&compared), expr::ids(self.level().fields.iter().map(|field| &field.expr)));
        let Op::Compute(columns) = &mut node.op else { return Ok(Vec::new()) };
        if distinct {
            self.name_missed_settings(&node.inputs[0], columns.iter_mut().map(|(_, value)| value));
        }
        let acts = |(_, expr): &(Column, Expr)| self.system.effect_of(expr) != Effect::None;
        // A subquery in `FROM` may have computed these.
        if columns.iter().any(|(column, _)| given.contains(&column.id)) || !locks && !columns.iter().any(acts)
        {
            return Ok(Vec::new());
        }
        let late = columns.extract_if(.., |(column, _)| !compared.contains(&column.id)).collect();
        let is_routine = |id| id == expr::ROUTINE || id == expr::STABLE_ROUTINE;
        let own_effect = |id| if is_routine(id) { Effect::None } else { self.system.effect(id) };
        if columns.iter().any(|(_, expr)| Effect::of(expr, &own_effect) != Effect::None) {
            return Err(misplaced_call());
        } else if columns.is_empty() {
            *node = node.take_input(0);
        }
        Ok(late)
    }

    fn locked(&mut self, plan: &Plan, select: &ast::Select, query: &ast::Query) -> Result<Vec<Locked>> {
        let (locks, is_ordered) = (&query.locks, !query.order.is_empty());
        if locks.is_empty() {
            return Ok(Vec::new());
        }
        refuse([
            (self.within.is_some(), "FOR UPDATE or FOR SHARE in a view"),
            (select.distinct.is_some(), "FOR UPDATE or FOR SHARE with DISTINCT"),
        ])?;
        let items: Vec<_> = select.from.iter().flat_map(leaves).collect();
        let is_unknown = |name: &&String| items.iter().all(|item| name_of(item) != Some(name));
        if let Some(name) = locks.iter().flat_map(|lock| &lock.of).find(is_unknown) {
            return Err(error!(
                UNDEFINED_TABLE,
                "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
            ));
        }
        let mut locked = Vec::new();
        for item in items {
            let names_it = |lock: &ast::Lock| lock.of.iter().any(|name| name_of(item) == Some(name));
            let own = || locks.iter().filter(|lock| lock.of.is_empty() || names_it(lock));
            let strongest = own().map(|lock| lock.strength).max().zip(own().map(|lock| lock.if_taken).max());
            let Some((strength, if_taken)) = strongest else { continue };
            let has_no_stored_rows = match &item.source {
                ast::Source::Relation(name) => name.bare().is_some_and(|name| self.is_cte(name)),
                source => matches!(source, ast::Source::Function { .. }),
            };
            if has_no_stored_rows {
                refuse([(
                    locks.iter().any(names_it),
                    "FOR UPDATE or FOR SHARE of a WITH query or a function",
                )])?;
            } else {
                let (table, scan) = self.scan_to_lock(plan, item)?;
                let is_referenced = self.namespace().catalog.is_referenced(&table);
                let mode = match strength {
                    LockStrength::KeyShare if is_referenced => Mode::KeyShare,
                    LockStrength::Update if is_referenced => Mode::Total,
                    LockStrength::KeyShare | LockStrength::Share => Mode::Shared,
                    _ => Mode::Exclusive,
                };
                locked.push(Locked { scan, lock: RowLock { mode, if_taken, is_ordered } });
            }
        }
        Ok(locked)
    }

    fn scan_to_lock(
        &mut self,
        plan: &Plan,
        item: &ast::FromItem,
    ) -> Result<(std::sync::Arc<lg_catalog::Table>, Expr)> {
        let unsupported = || Error::unsupported("locking anything but a table");
        let ast::Source::Relation(name) = &item.source else { return Err(unsupported()) };
        let table = self.target_table(name, lg_catalog::Privilege::Update)?;
        let field = self.level().fields.iter().find(|field| field.table.as_deref() == name_of(item));
        let column = field.map(|field| field.expr.clone());
        Ok((table, column.filter(|column| plan.scan_of(column).is_some()).ok_or_else(unsupported)?))
    }
}
