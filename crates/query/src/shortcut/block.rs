//! Takes joins, subqueries, computed columns and conditions apart, so that they can run in another order.

use lg_value::Expr;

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
        block.add(plan).map(|()| block)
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
                self.add(plan.inputs.pop()?)?;
                let (needs, gives) = (expr::ids(op.exprs()), op.defined().iter().map(|own| own.id).collect());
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

    /// Whether a condition, or anything that may add or drop rows, waits for what this item gives.
    pub fn awaits(&self, item: &Item) -> bool {
        let waits = |other: &&Item| !other.needs.is_disjoint(&item.gives);
        let matters = |other: &Item| match other.part {
            Part::Relation(_) | Part::Expand(_) => true,
            _ => other.gives.is_empty() || self.awaits(other),
        };
        self.conditions.iter().any(|condition| expr::reads(condition, &item.gives))
            || self.items.iter().filter(waits).any(matters)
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
