//! Takes joins, subqueries, computed columns and conditions apart, so that they can run in another order.

use lg_value::Expr;

use super::allowance::weight;
use crate::plan::{Column, Ids, JoinKind, Op, Plan, expr};

/// Its rows are the same in whichever order its parts run, so long as each has the columns that it reads.
#[derive(Clone, Default)]
pub(super) struct Block {
    pub items: Vec<Item>,
    pub conditions: Vec<Expr>,
}

#[derive(Clone)]
pub(super) struct Item {
    pub part: Part,
    pub needs: Ids,
    pub gives: Ids,
}

#[derive(Clone)]
pub(super) enum Part {
    /// A scan without conditions, or any operator that cannot be taken apart.
    Relation(Plan),
    /// Any kind but an inner one, with the row on its left.
    Join(JoinKind, Plan),
    Compute(Column, Expr),
    Expand(Op),
}

impl Block {
    pub fn of(plan: Plan) -> Option<Block> {
        let mut block = Block::default();
        block.add(plan)?;
        (!block.could_miss_error()).then_some(block)
    }

    /// A join's later condition may find no pair, and so spare an earlier one the error of its subquery.
    fn could_miss_error(&self) -> bool {
        let joins = |condition: &&Expr| {
            let is_table = |item: &&Item| matches!(&item.part, Part::Relation(plan) if !plan.has_one_row());
            self.items.iter().filter(is_table).filter(|item| expr::reads(condition, &item.gives)).count() > 1
        };
        let from_subquery =
            self.conditions.iter().skip_while(|own| !(own.any(&mut expr::is_raising) && joins(own)));
        from_subquery.filter(joins).nth(1).is_some()
    }

    fn add(&mut self, mut plan: Plan) -> Option<()> {
        match plan.op {
            _ if plan.is_unit() => {}
            Op::Filter(conditions) => {
                self.add(plan.inputs.pop()?)?;
                self.conditions.extend(conditions.iter().flat_map(Expr::conjuncts).cloned());
            }
            Op::Compute(columns) => {
                self.add(plan.inputs.pop()?)?;
                for (column, value) in columns {
                    let (needs, gives) = (expr::ids([&value]), Ids::from_iter([column.id]));
                    self.items.push(Item { part: Part::Compute(column, value), needs, gives });
                }
            }
            op @ Op::Expand { .. } => {
                let first = self.items.len();
                self.add(plan.inputs.pop()?)?;
                let (mut needs, gives) =
                    (expr::ids(op.exprs()), op.defined().iter().map(|own| own.id).collect());
                // It keeps the order of its input's rows, even if it reads nothing of them.
                for item in &self.items[first..] {
                    if matches!(item.part, Part::Relation(_) | Part::Expand(_)) {
                        needs.extend(&item.gives);
                    }
                }
                self.items.push(Item { part: Part::Expand(op), needs, gives });
            }
            Op::Join(join) => {
                let [left, right] = plan.inputs.try_into().ok()?;
                let (left, kind, right) = match join.kind {
                    JoinKind::Right => (right, JoinKind::Left, left),
                    kind if kind.tracks_right() => return None,
                    kind => (left, kind, right),
                };
                self.add(left)?;
                self.join(kind, right.filter(join.on))?;
            }
            Op::Apply { kind, inner } => {
                self.add(plan.inputs.pop()?)?;
                self.join(kind, *inner)?;
            }
            _ => {
                if let Op::Scan(scan) = &mut plan.op {
                    self.conditions.append(&mut scan.filter);
                }
                self.items.push(Item {
                    needs: plan.outer_ids(),
                    gives: plan.ids(),
                    part: Part::Relation(plan),
                });
            }
        }
        Some(())
    }

    fn join(&mut self, kind: JoinKind, inner: Plan) -> Option<()> {
        let gives = match &kind {
            JoinKind::Inner => return self.add(inner),
            JoinKind::Left => inner.ids(),
            // Any error about a value leaves the query to the engine.
            JoinKind::Try(failure) => {
                self.add(Plan::unit().compute(vec![(failure.clone(), expr::null(failure.ty.clone()))]))?;
                // Its guard would make it wait for rows that its result may be the key to.
                let stands_alone = inner.op.nested().is_some_and(|own| own.outer_ids().is_empty());
                if stands_alone && !inner.outer_ids().is_empty() {
                    return self.add(Plan::unit().then(inner.op));
                }
                return self.join(JoinKind::Left, inner);
            }
            JoinKind::Mark(mark) => Ids::from_iter([mark.id]),
            _ => Ids::default(),
        };
        self.items.push(Item { needs: inner.outer_ids(), gives, part: Part::Join(kind, inner) });
        Some(())
    }

    /// Takes out the conditions that read only these columns.
    pub fn take_conditions(&mut self, known: &Ids) -> Vec<Expr> {
        self.conditions.extract_if(.., |condition| expr::ids([&*condition]).is_subset(known)).collect()
    }

    /// The columns that a condition, or anything that may add or drop rows, waits for.
    pub fn awaited(&self) -> Ids {
        // An item comes after those that it reads.
        self.items.iter().rev().fold(expr::ids(&self.conditions), |mut awaited, item| {
            let adds_rows = matches!(item.part, Part::Relation(_) | Part::Expand(_));
            if adds_rows || item.gives.is_empty() || !item.gives.is_disjoint(&awaited) {
                awaited.extend(&item.needs);
            }
            awaited
        })
    }

    /// The steps that a copy of it counts as.
    pub fn weight(&self) -> usize {
        let of = |item: &Item| match &item.part {
            Part::Relation(plan) | Part::Join(_, plan) => weight(plan),
            _ => 1,
        };
        self.items.iter().map(of).sum()
    }

    /// Whether every row that enters it gives at least one.
    pub fn keeps_every_row(&self) -> bool {
        let keeps = |item: &Item| match &item.part {
            Part::Join(kind, _) => matches!(kind, JoinKind::Left | JoinKind::Mark(_)),
            part => matches!(part, Part::Compute(..)),
        };
        self.conditions.is_empty() && self.items.iter().all(keeps)
    }
}
