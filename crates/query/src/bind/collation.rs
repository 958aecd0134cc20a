//! The collations that PostgreSQL would give a query's outputs. All sort alike here, so no plan that runs has any.

use std::collections::BTreeMap;

use lg_catalog::Collation;
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Expr, Kind, Type, Value};

use super::types::column_sources;
use super::{Binder, Namespace};
use crate::plan::expr::ONLY_ROW;
use crate::plan::{Id, Op, Plan};

/// Stands for `COLLATE`, with its operand and the name.
const COLLATE: usize = ONLY_ROW - 1;

/// From the weakest.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Derived {
    /// It takes none from a column or a clause, so it has the default.
    Unsaid,
    /// The default, from a column.
    Inherited,
    Named(Collation),
    Unknown,
}

impl Derived {
    fn collation(self) -> Option<Collation> {
        match self {
            Derived::Unsaid | Derived::Inherited => Some(Collation::Default),
            Derived::Named(collation) => Some(collation),
            Derived::Unknown => None,
        }
    }

    fn merge(self, other: Derived) -> Derived {
        match (self, other) {
            (Derived::Unsaid, stronger) | (stronger, Derived::Unsaid) => stronger,
            (Derived::Inherited, stronger) | (stronger, Derived::Inherited) => stronger,
            _ if self == other => self,
            _ => Derived::Unknown,
        }
    }
}

impl Namespace<'_> {
    /// False only if an output is known to have another collation in `new`.
    pub fn keeps_collations(self, old: &ast::Query, new: &ast::Query) -> bool {
        let [old, new] = [old, new].map(|query| collations(self, query).unwrap_or_default());
        old.into_iter().zip(new).all(|(old, new)| {
            // The views of version 0.1.0 have lost their `COLLATE`.
            old == Derived::Unsaid || old.collation().zip(new.collation()).is_none_or(|(old, new)| old == new)
        })
    }
}

/// One for each output. The marks may keep a valid query from binding.
fn collations(namespace: Namespace, query: &ast::Query) -> Result<Vec<Derived>> {
    let mut binder = Binder { marks_collations: true, ..Binder::new(namespace) };
    let (_, root) = binder.settled_query(query)?;
    let mut columns = BTreeMap::new();
    for op in binder.shared.iter().map(|rooted| &rooted.plan).chain([&root.plan]).flat_map(Plan::ops) {
        let Op::Scan(scan) = op else { continue };
        let declared = &binder.tables[scan.table].labels.collations;
        columns.extend(scan.columns.iter().map(|(column, position)| match declared.get(position) {
            Some(Collation::Default) => (column.id, Derived::Inherited),
            other => (column.id, other.copied().map_or(Derived::Unknown, Derived::Named)),
        }));
    }
    for (id, sources) in column_sources(&root.plan, &binder.shared) {
        let derived = merged(&sources, &columns);
        columns.entry(id).or_insert(derived);
    }
    Ok(root.columns.iter().map(|column| derive(&column.expr(), &columns)).collect())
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
    all.into_iter().map(|expr| derive(expr, columns)).fold(Derived::Unsaid, Derived::merge)
}

fn derive(expr: &Expr, columns: &BTreeMap<Id, Derived>) -> Derived {
    let ty = expr.ty.element().unwrap_or(&expr.ty);
    match (&expr.kind, &expr.args[..]) {
        _ if !ty.is_string() => Derived::Unsaid,
        (Kind::External(COLLATE), [_, Expr { kind: Kind::Const(Value::Text(name)), .. }]) => {
            Collation::named(name).map_or(Derived::Unknown, Derived::Named)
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
