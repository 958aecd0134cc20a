//! The collations that PostgreSQL would give a query's outputs. All sort alike here, so no plan that runs has any.

use std::collections::BTreeMap;
use std::slice::from_ref;

use lg_catalog::Collation;
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Expr, Kind, Type, Value};

use super::types::column_sources;
use super::{Binder, Namespace};
use crate::plan::expr::ONLY_ROW;
use crate::plan::{Column, Held, Id, Op, SetCall, Source, expr};

/// Stands for `COLLATE`, with its operand and the name.
const COLLATE: usize = ONLY_ROW - 1;

/// From the weakest.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Derived {
    /// From a constant, or a column that declares no other.
    Default,
    /// From a column.
    Implicit(Collation),
    Unknown,
    /// From a `COLLATE` in the same expression.
    Explicit(Collation),
}

impl Derived {
    fn declared(collation: Option<Collation>) -> Derived {
        match collation {
            Some(Collation::Default) => Derived::Default,
            other => other.map_or(Derived::Unknown, Derived::Implicit),
        }
    }

    fn collation(self) -> Option<Collation> {
        match self {
            Derived::Default => Some(Collation::Default),
            Derived::Implicit(collation) | Derived::Explicit(collation) => Some(collation),
            Derived::Unknown => None,
        }
    }

    fn of_column(self) -> Derived {
        if let Derived::Explicit(collation) = self { Derived::Implicit(collation) } else { self }
    }

    fn merge(self, other: Derived) -> Derived {
        match (self, other) {
            (Derived::Default, stronger) | (stronger, Derived::Default) => stronger,
            (stronger @ Derived::Explicit(_), _) | (_, stronger @ Derived::Explicit(_)) => stronger,
            _ if self == other => self,
            _ => Derived::Unknown,
        }
    }
}

impl Namespace<'_> {
    /// For each output, its collation if it has one and that is known.
    pub fn collations(self, query: &ast::Query) -> Vec<Option<Collation>> {
        collations(self, query).unwrap_or_default()
    }
}

/// One for each output. The marks may keep a valid query from binding.
fn collations(namespace: Namespace, query: &ast::Query) -> Result<Vec<Option<Collation>>> {
    let mut binder = Binder { marks_collations: true, ..Binder::new(namespace) };
    let (_, root) = binder.settled_query(query)?;
    let (mut columns, mut sources) = (BTreeMap::new(), column_sources(&root.plan, &binder.shared));
    let mut define = |column: &Column, from: &[Expr]| drop(sources.insert(column.id, from.to_vec()));
    let ops = Vec::from_iter(binder.shared.iter().chain([&root]).flat_map(|rooted| rooted.plan.ops()));
    let first_round = |table| {
        ops.iter().find_map(|op| {
            if let Op::Recursive(own) = op
                && own.table == table
            {
                Some(&own.sources[0])
            } else {
                None
            }
        })
    };
    for op in &ops {
        match op {
            Op::Scan(scan) => {
                let stored = &binder.tables[scan.table].columns;
                let derived = |position: &usize| Derived::declared(stored[*position].collation);
                columns.extend(scan.columns.iter().map(|(column, position)| (column.id, derived(position))));
            }
            Op::Aggregate(aggregate) => {
                aggregate.calls.iter().for_each(|(column, call)| define(column, &call.args))
            }
            Op::Window(window) => window.calls.iter().for_each(|(column, call)| define(column, &call.args)),
            Op::Expand { calls, .. } => calls.iter().for_each(|(column, call)| {
                if let SetCall::Unnest(array) = call {
                    define(column, from_ref(array))
                }
            }),
            // Later rounds must agree with the first.
            Op::Recursive(own) => own
                .columns
                .iter()
                .zip(&own.sources[0])
                .for_each(|(column, first)| define(column, from_ref(first))),
            Op::Held(Held { source: Source::Working(table), columns, .. })
                if let Some(first) = first_round(*table) =>
            {
                columns.iter().for_each(|(column, at)| define(column, from_ref(&first[*at])))
            }
            _ => {}
        }
    }
    sources.retain(|id, _| !columns.contains_key(id));
    // Most columns have higher numbers than their sources, so few passes are needed.
    let mut left = usize::MAX;
    while std::mem::replace(&mut left, sources.len()) > sources.len() {
        for id in Vec::from_iter(sources.keys().copied()) {
            if expr::ids(&sources[&id]).iter().all(|source| !sources.contains_key(source)) {
                columns.insert(id, merged(&sources.remove(&id).unwrap_or_default(), &columns).of_column());
            }
        }
    }
    let has_one = |column: &Column| column.ty.element().unwrap_or(&column.ty).is_string();
    Ok(root
        .columns
        .iter()
        .map(|own| derive(&own.expr(), &columns).collation().filter(|_| has_one(own)))
        .collect())
}

impl Binder<'_> {
    pub(super) fn mark_collation(&mut self, operand: &ast::Expr, name: &ast::Name) -> Result<Expr> {
        let operand = self.typed(operand)?;
        let name = Expr::constant(Value::Text(name.name.as_str().into()), Type::Text);
        Ok(Expr::new(Kind::External(COLLATE), operand.ty.clone(), vec![operand, name]))
    }
}

/// Stands for a value of type `name` that may be a constant, whose type would be lost when a cast of it is folded.
pub(super) fn mark_name(expr: &ast::Expr) -> Option<Expr> {
    let is_name = match expr {
        ast::Expr::Cast(_, ty) => ty.name.name == "name",
        ast::Expr::Call(call) => {
            matches!(call.name.name.as_str(), "current_database" | "current_catalog" | "current_schema")
        }
        _ => false,
    };
    is_name.then(|| Expr::new(Kind::External(COLLATE), Type::Name, Vec::new()))
}

fn merged<'a>(all: impl IntoIterator<Item = &'a Expr>, columns: &BTreeMap<Id, Derived>) -> Derived {
    all.into_iter().map(|expr| derive(expr, columns)).fold(Derived::Default, Derived::merge)
}

fn derive(expr: &Expr, columns: &BTreeMap<Id, Derived>) -> Derived {
    let ty = expr.ty.element().unwrap_or(&expr.ty);
    match (&expr.kind, &expr.args[..]) {
        _ if !ty.is_string() => Derived::Default,
        (Kind::External(COLLATE), [_, Expr { kind: Kind::Const(Value::Text(name)), .. }]) => {
            Collation::named(name).map_or(Derived::Unknown, Derived::Explicit)
        }
        (Kind::Column(id), _) => columns.get(id).copied().unwrap_or(Derived::Unknown),
        (Kind::External(ONLY_ROW), [_, only]) => derive(only, columns),
        // `name` has a default of its own, and some of the session's functions return it in PostgreSQL.
        (kind, _) if *ty == Type::Name || matches!(kind, Kind::External(_)) => Derived::Unknown,
        (Kind::Case, [branches @ .., otherwise]) | (Kind::Switch, [_, branches @ .., otherwise]) => {
            merged(branches.iter().skip(1).step_by(2).chain([otherwise]), columns)
        }
        (_, args) => merged(args, columns),
    }
}
