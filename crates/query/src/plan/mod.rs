//! The tree of operators that a statement becomes. One form serves from binding to execution.
//!
//! Expressions name columns by numbers that are unique in the statement, so a rewrite can move an
//! operator without touching them. Numbers become positions only when a worker starts an operator.

mod access;
mod candidate;
mod display;
pub mod expr;
mod homes;
mod implication;
mod index;
mod op;
mod paths;
mod test;
mod trigger;
mod values;
mod write;

use lg_types::{HashMap, HashSet};
use lg_value::{Derived, Expr, Kind, Type};
use serde::{Deserialize, Serialize};

pub use access::{Access, Reach};
pub use candidate::Candidate;
pub use display::describe;
pub use homes::{Homes, Stored};
pub use index::{BoundIndex, has_one_form, row_key};
pub use op::*;
pub use test::sorts_alike;
pub use trigger::{BoundTrigger, Triggers};
pub use values::passing;
pub use write::*;

pub type Id = usize;
pub type Ids = HashSet<Id>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub id: Id,
    pub ty: Type,
    /// As [`Expr::collation`].
    #[serde(skip)]
    pub collation: Derived,
}

impl PartialEq for Column {
    fn eq(&self, other: &Column) -> bool {
        self.id == other.id && self.ty == other.ty
    }
}

impl Column {
    pub fn new(id: Id, ty: Type) -> Column {
        Column { id, collation: Expr::column(id, ty.clone()).collation, ty }
    }

    /// For a column that holds a value with this collation.
    pub fn collated(self, collation: Derived) -> Column {
        if self.ty.is_collatable() { Column { collation: collation.of_column(), ..self } } else { self }
    }

    pub fn expr(&self) -> Expr {
        Expr { collation: self.collation, ..Expr::column(self.id, self.ty.clone()) }
    }
}

/// Hands out a statement's column numbers, and remembers their names for messages and `EXPLAIN`.
#[derive(Clone, Debug, Default)]
pub struct Names(Vec<std::sync::Arc<str>>);

impl Names {
    pub fn column(&mut self, name: &str, ty: Type) -> Column {
        self.0.push(name.into());
        Column::new(self.0.len() - 1, ty)
    }

    pub fn name(&self, id: Id) -> &str {
        &self.0[id]
    }

    /// Avoids the numbers below `id`, which another copy of these names has handed out.
    pub fn skip_to(&mut self, id: Id) {
        self.0.resize(self.0.len().max(id), "".into());
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub op: Op,
    pub inputs: Vec<Plan>,
    /// Those of its columns that its consumer needs, in order. Empty until the plan is pruned.
    pub output: Vec<Column>,
    /// How many rows the optimiser expects.
    pub rows: f64,
    /// Whether every worker runs it on a share of the rows. Otherwise the gateway runs it.
    pub spread: bool,
    /// Its place in a walk of the finished plan, by which nodes name it to each other.
    pub number: usize,
}

/// A plan, and which of its columns are the result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rooted {
    pub plan: Plan,
    pub columns: Vec<Column>,
}

impl Plan {
    pub fn new(op: Op, inputs: Vec<Plan>) -> Plan {
        let (rows, spread) = inputs.first().map_or((1.0, false), |input| (input.rows, input.spread));
        Plan { op, inputs, output: Vec::new(), rows, spread, number: 0 }
    }

    /// One row of no columns: what a `SELECT` without `FROM` reads.
    pub fn unit() -> Plan {
        Plan::new(Op::Values { columns: Vec::new(), rows: vec![Vec::new()] }, Vec::new())
    }

    pub fn held(source: Source, columns: &[Column]) -> Plan {
        Plan::new(
            Op::Held(Held { source, columns: columns.iter().cloned().zip(0..).collect(), batches: None }),
            Vec::new(),
        )
    }

    pub fn is_unit(&self) -> bool {
        matches!(&self.op, Op::Values { columns, rows } if columns.is_empty() && rows.len() == 1)
    }

    pub fn then(self, op: Op) -> Plan {
        Plan::new(op, vec![self])
    }

    pub fn filter(self, conditions: Vec<Expr>) -> Plan {
        if conditions.is_empty() { self } else { self.then(Op::Filter(conditions)) }
    }

    pub fn compute(self, columns: Vec<(Column, Expr)>) -> Plan {
        if columns.is_empty() { self } else { self.then(Op::Compute(columns)) }
    }

    pub fn aggregate(self, keys: Vec<(Column, Expr)>, calls: Vec<(Column, Call)>) -> Plan {
        self.then(Op::Aggregate(Aggregate { keys, calls, partial: false }))
    }

    pub fn join(self, kind: JoinKind, right: Plan, on: Vec<Expr>) -> Plan {
        Plan::new(
            Op::Join(Join { kind, on, keys: Vec::new(), broadcast: false, sieve: None }),
            vec![self, right],
        )
    }

    /// Joins each row to what `inner` gives for it.
    pub fn apply(self, kind: JoinKind, inner: Plan) -> Plan {
        self.then(Op::Apply { kind, inner: Box::new(inner) })
    }

    /// Moves an input out, for a rewrite that puts another in its place or discards this node.
    pub fn take_input(&mut self, index: usize) -> Plan {
        std::mem::replace(&mut self.inputs[index], Plan::unit())
    }

    pub fn map_inputs(mut self, change: impl FnMut(Plan) -> Plan) -> Plan {
        self.inputs = self.inputs.into_iter().map(change).collect();
        self
    }

    /// Every column that it can produce: those that it passes on, then those that it adds.
    pub fn columns(&self) -> Vec<Column> {
        self.columns_from(Plan::columns)
    }

    /// As [`Plan::columns`], given what its inputs deliver.
    pub fn columns_from(&self, delivered: impl Fn(&Plan) -> Vec<Column>) -> Vec<Column> {
        let mut columns = match &self.op {
            Op::Aggregate(_) | Op::Union { .. } | Op::Recursive(_) | Op::Reuse(_) => Vec::new(),
            Op::Write(write) if matches!(write.action, Action::Insert { .. }) => Vec::new(),
            Op::Join(join) => {
                let sides = self.inputs.iter().zip(join.kind.shows());
                sides.filter(|(_, shown)| *shown).flat_map(|(input, _)| delivered(input)).collect()
            }
            Op::Apply { kind, inner } if kind.shows()[1] => {
                [delivered(&self.inputs[0]), inner.columns()].concat()
            }
            _ => self.inputs.iter().flat_map(delivered).collect(),
        };
        columns.extend(self.op.defined().into_iter().cloned());
        columns
    }

    pub fn ids(&self) -> Ids {
        self.columns().iter().map(|column| column.id).collect()
    }

    /// This node and all beneath it, but not the plans that `Apply` and `Recursive` run on their own.
    pub fn nodes(&self) -> Vec<&Plan> {
        let mut nodes = vec![self];
        let mut next = 0;
        while let Some(node) = nodes.get(next) {
            nodes.extend(&node.inputs);
            next += 1;
        }
        nodes
    }

    /// Visits what [`Plan::nodes`] lists, parents first.
    pub fn each_node(&mut self, visit: &mut impl FnMut(&mut Plan)) {
        visit(self);
        self.inputs.iter_mut().for_each(|input| input.each_node(visit));
    }

    /// Every operator, those of nested plans included.
    pub fn ops(&self) -> Vec<&Op> {
        let nested = |op| Op::nested(op).map(Plan::ops).unwrap_or_default();
        self.nodes().into_iter().flat_map(|node| [vec![&node.op], nested(&node.op)].concat()).collect()
    }

    /// Visits what [`Plan::ops`] lists.
    pub fn each_op(&mut self, visit: &mut dyn FnMut(&mut Op)) {
        self.each_node(&mut |node| {
            visit(&mut node.op);
            if let Some(nested) = node.op.nested_mut() {
                nested.each_op(visit);
            }
        });
    }

    pub fn each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        self.each_op(&mut |op| op.exprs_mut().into_iter().for_each(&mut *visit));
    }

    pub fn any_expr(&self, test: impl FnMut(&Expr) -> bool) -> bool {
        self.ops().into_iter().flat_map(Op::exprs).any(test)
    }

    /// Above the numbers of all columns that it defines.
    pub fn next_id(&self) -> Id {
        self.ops().iter().flat_map(|op| op.defined()).map(|column| column.id + 1).max().unwrap_or(0)
    }

    /// The columns of enclosing queries that it reads.
    pub fn outer_ids(&self) -> Ids {
        let ops = self.ops();
        let mut read = expr::ids(ops.iter().flat_map(|op| op.exprs()));
        for column in ops.iter().flat_map(|op| op.defined()) {
            read.remove(&column.id);
        }
        read
    }

    /// It reads nothing of an enclosing query or recursion, so one run of it serves the whole statement.
    pub fn stands_alone(&self) -> bool {
        let ops = self.ops();
        let is_own = |table| ops.iter().any(|op| matches!(op, Op::Recursive(own) if own.table == table));
        let is_outer =
            |op: &&Op| matches!(op, Op::Held(Held { source: Source::Working(table), .. }) if !is_own(*table));
        !ops.iter().any(is_outer) && self.outer_ids().is_empty()
    }

    /// Two runs on one snapshot may differ, because rows reach an operator in no fixed order.
    pub fn depends_on_order(&self) -> bool {
        let inexact = |(column, call): &(Column, Call)| {
            matches!(call.reduce, Reduce::Any | Reduce::Array | Reduce::Concat)
                || matches!(column.ty, Type::Float4 | Type::Float8)
        };
        self.ops().into_iter().any(|op| match op {
            Op::Aggregate(aggregate) => aggregate.calls.iter().any(inexact),
            other => matches!(other, Op::Limit { .. } | Op::Window(_)),
        })
    }

    /// The places of the shared queries that it reads, once for each time.
    pub fn shared_reads(&self) -> Vec<usize> {
        let index = |op: &Op| {
            if let Op::Held(Held { source: Source::Shared(index), .. }) = op { Some(*index) } else { None }
        };
        self.ops().into_iter().filter_map(index).collect()
    }

    /// The scan among its nodes that reads `column`.
    pub fn scan_of(&self, column: &Expr) -> Option<&Scan> {
        self.nodes().into_iter().find_map(|node| match &node.op {
            Op::Scan(scan) if scan.columns.iter().any(|(own, _)| Some(own.id) == expr::as_column(column)) => {
                Some(scan)
            }
            _ => None,
        })
    }

    pub fn has_one_row(&self) -> bool {
        match &self.op {
            Op::Aggregate(aggregate) => aggregate.keys.is_empty(),
            Op::Compute(_) | Op::Apply { kind: JoinKind::Try(_), .. } => self.inputs[0].has_one_row(),
            _ => self.is_unit(),
        }
    }
}

/// For an aggregate under an outer join. Renumbers its counts, and defines the old columns as 0 where there is no group.
pub fn zero_counts(calls: &mut [(Column, Call)], names: &mut Names) -> Vec<(Column, Expr)> {
    let counts = calls.iter_mut().filter(|(_, call)| matches!(call.reduce, Reduce::Count | Reduce::Total));
    let define = |(column, _): &mut (Column, Call)| {
        let wanted = std::mem::replace(column, names.column("count", Type::Int8));
        (wanted, Expr::new(Kind::Coalesce, Type::Int8, vec![column.expr(), expr::int(0)]))
    };
    counts.map(define).collect()
}

impl Rooted {
    /// Moves it out, and leaves its columns behind.
    pub fn take(&mut self) -> Rooted {
        Rooted { plan: std::mem::replace(&mut self.plan, Plan::unit()), columns: self.columns.clone() }
    }

    /// A copy whose columns have numbers of their own, so that it can be joined to the original.
    pub fn renumbered(&self, names: &mut Names) -> Rooted {
        let mut copy = self.clone();
        let mut fresh = HashMap::default();
        let mut renumber = |column: &mut Column| {
            let name = names.name(column.id).to_owned();
            column.id = *fresh.entry(column.id).or_insert_with(|| names.column(&name, column.ty.clone()).id);
        };
        copy.plan.each_op(&mut |op| op.defined_mut().into_iter().for_each(&mut renumber));
        copy.columns.iter_mut().for_each(renumber);
        copy.plan.each_expr(&mut |expr| {
            expr.rewrite(&mut |expr| {
                if let Kind::Column(id) = &mut expr.kind {
                    *id = fresh.get(id).copied().unwrap_or(*id);
                }
            })
        });
        copy
    }
}
