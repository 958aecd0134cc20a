//! `MERGE`: one join, in which each row is given the number of the first clause that applies to it.

use std::sync::Arc;

use lg_catalog::{Event, Privilege, Table};
use lg_syntax::ast::{self, Match, MergeAction};
use lg_types::{Result, error};
use lg_value::{Expr, Kind, Type};

use super::{Binder, Clause, Field, Reach, Relation};
use crate::plan::{Action, Column, JoinKind, MergeStep, Op, Plan, RowLock, Write, expr};

/// The source joined to the target.
struct Joined {
    plan: Plan,
    /// The source's and the target's.
    fields: [Vec<Field>; 2],
    /// For each of them, a column that is NULL only where it has no row.
    witnesses: [Expr; 2],
    target: Vec<(Column, usize)>,
}

impl Joined {
    fn sides(when: Match) -> [bool; 2] {
        [when != Match::OnlyTarget, when != Match::OnlySource]
    }

    fn seen(&self, when: Match) -> Vec<Field> {
        self.fields
            .iter()
            .zip(Joined::sides(when))
            .filter(|(_, has_row)| *has_row)
            .flat_map(|(own, _)| own)
            .cloned()
            .collect()
    }

    fn test(&self, when: Match) -> Expr {
        let tests = self.witnesses.iter().zip(Joined::sides(when));
        expr::all(
            tests.map(|(witness, has_row)| expr::is_null(witness.clone()).negated_if(has_row)).collect(),
        )
    }
}

impl Binder<'_> {
    pub(super) fn merge(&mut self, merge: &ast::Merge) -> Result<Relation> {
        let table = self.namespace().table_to_write(&merge.table.name)?.clone();
        self.weigh(|scales| scales.write(&table))?;
        self.in_level(|binder| {
            let joined = binder.join_for_merge(merge, &table)?;
            let (choice, chosen) =
                (binder.names.column("clause", Type::Int8), binder.first_clause(merge, &joined)?);
            let plan = binder.attach_subqueries(joined.plan.clone()).compute(vec![(choice.clone(), chosen)]);
            let (mut steps, mut commands) = (Vec::new(), vec![choice.expr()]);
            for (when, action) in
                merge.clauses.iter().filter_map(|own| Some((own.when, own.action.as_ref()?)))
            {
                binder.level().fields = joined.seen(when);
                let (step, privilege) = binder.merge_step(&table, action)?;
                commands.extend([
                    expr::int(steps.len() as i64),
                    Expr::constant(format!("{privilege:?}").to_uppercase(), Type::Text),
                ]);
                binder.privileges.push((table.name.clone(), privilege));
                steps.push(step);
            }
            // Though it writes nothing, it leases its table as any write does.
            binder.privileges.extend(steps.is_empty().then(|| (table.name.clone(), Privilege::Update)));
            let plan = binder.attach_subqueries(plan.filter(vec![expr::not(expr::is_null(choice.expr()))]));

            commands.push(expr::null(Type::Text));
            let ast::Name { mut qualifier, name, .. } = ast::Name::merge_action();
            let command = Field::new(
                qualifier.pop(),
                name,
                Expr::new(Kind::Switch, Type::Text, commands),
                Reach::Named,
            );
            binder.level().fields = [joined.seen(Match::Both), vec![command]].concat();
            let deletes = steps.iter().any(|step| step.set.is_none());
            let lock = if deletes { RowLock::to_delete(&table, binder.catalog) } else { RowLock::TO_WRITE };
            let mut events = vec![Event::Insert, Event::Update, Event::Delete];
            events.retain(|&event| steps.iter().any(|step| step.event() == event));
            let updates = || steps.iter().filter(|step| !step.inserts).flat_map(|step| &step.set).flatten();
            let write = Write {
                triggers: binder.triggers(&table, &events, |column| updates().any(|own| own.0 == column))?,
                table: table.clone(),
                action: Action::Merge { target: joined.target, lock, choice: choice.expr(), steps },
                constraints: binder.constraints(&table, |_| true)?,
                generated: binder.generated(&table, |_| true)?,
                indexes: binder.namespace().indexes(&table)?,
            };
            // Its plan always reads the target's key, so only what the text names needs a right.
            let write = plan.then(Op::Write(Box::new(write)));
            let relation = binder.returning(write, &merge.returning, &table, &Default::default())?;
            let reads = !binder.named.of(binder.within, Privilege::Select, table.oid).is_empty();
            binder.privileges.extend(reads.then(|| (table.name.clone(), Privilege::Select)));
            Ok(relation)
        })
    }

    fn join_for_merge(&mut self, merge: &ast::Merge, table: &Arc<Table>) -> Result<Joined> {
        let (mut source, mut source_fields) =
            (self.from(std::slice::from_ref(&merge.source))?, self.level().fields.clone());
        let alias = merge.table.alias.as_ref().unwrap_or(&table.name.local);
        if source_fields.iter().any(|field| field.table.as_ref() == Some(alias)) {
            return Err(error!(DUPLICATE_ALIAS, "name \"{alias}\" specified more than once"));
        }
        let (scan, _) = self.joined_to_target(table, alias, &[])?;
        let Op::Scan(crate::plan::Scan { columns: target, .. }) = scan.op.clone() else {
            unreachable!("nothing was joined to it")
        };
        let key = target
            .iter()
            .find(|(_, position)| *position == table.key[0])
            .expect("a scan has its key")
            .0
            .expr();
        let [inserts, sweeps] = [Match::OnlySource, Match::OnlyTarget]
            .map(|when| merge.clauses.iter().any(|own| own.when == when && own.action.is_some()));
        let mut witness = Expr::constant(true, Type::Bool);
        if sweeps {
            let found = self.names.column("found", Type::Bool);
            source = source.compute(vec![(found.clone(), std::mem::replace(&mut witness, found.expr()))]);
            source = source.compute(self.witnesses(&mut source_fields));
        }
        let fields = [source_fields, self.level().fields.clone()];
        self.level().fields = fields.concat();
        let (kind, clause) = match (inserts, sweeps) {
            (false, false) => (JoinKind::Inner, "JOIN conditions"),
            (true, false) => (JoinKind::Left, "outer JOIN conditions"),
            (false, true) => (JoinKind::Right, "outer JOIN conditions"),
            (true, true) => (JoinKind::Full, "outer JOIN conditions"),
        };
        let on = self.conditions(&merge.on, Clause::Scalar(clause))?;
        Ok(Joined {
            plan: self.join_plans(source, kind, scan, on)?,
            fields,
            witnesses: [witness, key],
            target,
        })
    }

    /// Its place among those that act, or NULL.
    fn first_clause(&mut self, merge: &ast::Merge, joined: &Joined) -> Result<Expr> {
        let (mut branches, mut places, mut closed) = (Vec::new(), 0i64.., Vec::new());
        for ast::MergeClause { when, condition, action } in &merge.clauses {
            if closed.contains(when) {
                return Err(error!(
                    SYNTAX_ERROR,
                    "unreachable WHEN clause specified after unconditional WHEN clause"
                ));
            }
            self.count_relation(1)?;
            self.level().fields = joined.seen(*when);
            closed.extend(condition.is_none().then_some(*when));
            let test = match condition {
                Some(written) => expr::only_if(
                    joined.test(*when),
                    expr::all(self.conditions(written, Clause::Scalar("MERGE WHEN conditions"))?),
                ),
                None => joined.test(*when),
            };
            branches.extend([test, Expr::constant(action.as_ref().and_then(|_| places.next()), Type::Int8)]);
        }
        branches.push(expr::null(Type::Int8));
        Ok(Expr::new(Kind::Case, Type::Int8, branches))
    }

    fn merge_step(&mut self, table: &Arc<Table>, action: &MergeAction) -> Result<(MergeStep, Privilege)> {
        let (set, privilege) = match action {
            MergeAction::Delete => (None, Privilege::Delete),
            MergeAction::Update(set) => (Some(self.assignments(table, set)?), Privilege::Update),
            MergeAction::Insert { columns, overriding_identity, values } => {
                let shape = self.shape(table, columns, *overriding_identity)?;
                let row =
                    self.in_clause(Clause::Scalar("VALUES"), |binder| binder.row_of_values(&shape, values))?;
                (Some(row.into_iter().enumerate().collect()), Privilege::Insert)
            }
        };
        Ok((MergeStep { inserts: privilege == Privilege::Insert, set }, privilege))
    }
}
