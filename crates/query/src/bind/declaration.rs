//! The domains and times' precisions that PostgreSQL would give a query's outputs. A [`Type`] has neither, so no plan
//! that runs has any.

use std::collections::BTreeMap;

use lg_catalog::Oid;
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Expr, Kind, Type, Value};

use super::types::column_sources;
use super::{Binder, Namespace};
use crate::plan::expr::{self, ONLY_ROW};
use crate::plan::{Action, Id, Op, Plan, WindowCall, WindowFunction};

/// Stands for a cast, with its result and both parts of its declaration.
const CAST: usize = ONLY_ROW - 2;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Declaration {
    pub domain: Option<Oid>,
    pub time_precision: Option<u8>,
}

impl Declaration {
    pub(super) fn of(column: &lg_catalog::Column) -> Declaration {
        Declaration { domain: column.domain, time_precision: column.time_precision }
    }
}

impl Namespace<'_> {
    /// One for each output, or none if the marks keep the query from binding.
    pub fn declarations(self, query: &ast::Query) -> Vec<Declaration> {
        declarations(self, query).unwrap_or_default()
    }
}

fn declarations(namespace: Namespace, query: &ast::Query) -> Result<Vec<Declaration>> {
    let mut binder = Binder { marks_casts: true, ..Binder::new(namespace) };
    binder.foresee_whole_rows(query);
    let (_, root) = binder.settled_query(query)?;
    let columns = binder.declared_in(&root.plan);
    Ok(root.columns.iter().map(|column| derive(&column.expr(), &columns)).collect())
}

/// The values that it may give, if it takes them from another row as they are.
fn fetched_by(call: &WindowCall) -> Vec<Expr> {
    match (&call.function, &call.args[..]) {
        (WindowFunction::Lead, [value, _, default]) if expr::as_constant(default) != Some(&Value::Null) => {
            vec![value.clone(), default.clone()]
        }
        (WindowFunction::Lead | WindowFunction::Last | WindowFunction::Nth, [value, ..]) => {
            vec![value.clone()]
        }
        _ => Vec::new(),
    }
}

impl Binder<'_> {
    /// Of each column of a plan that was bound with marks.
    pub(super) fn declared_in(&self, root: &Plan) -> BTreeMap<Id, Declaration> {
        let ops =
            Vec::from_iter(self.shared.iter().map(|rooted| &rooted.plan).chain([root]).flat_map(Plan::ops));
        let mut columns = BTreeMap::new();
        for op in &ops {
            let (table, own) = match op {
                Op::Scan(scan) => (&self.tables[scan.table], &scan.columns),
                Op::Write(write) if let Action::Insert { columns, .. } = &write.action => {
                    (&write.table, columns)
                }
                _ => continue,
            };
            columns.extend(own.iter().map(|(column, at)| (column.id, Declaration::of(&table.columns[*at]))));
        }
        let calls =
            ops.iter().flat_map(|op| if let Op::Window(window) = op { &window.calls[..] } else { &[] });
        let fetched = BTreeMap::from_iter(calls.map(|(column, call)| (column.id, fetched_by(call))));
        let mut all = column_sources(root, &self.shared);
        all.extend(fetched.clone());
        for (id, sources) in all {
            // A function's result has its argument's type, but not its precision.
            let declaration = Some(common(&sources, &columns))
                .filter(|own| own.domain.is_some() || !fetched.contains_key(&id));
            columns.entry(id).or_insert(declaration.unwrap_or_default());
        }
        columns
    }

    pub(super) fn mark_cast(&self, result: Expr, to: &ast::TypeName) -> Expr {
        let domain = to.name.user_type(self.catalog).and_then(|own| Some((own.oid, own.domain()?)));
        let digits = domain.map_or(lg_bind::time_precision(to), |(_, own)| own.value.time_precision);
        let parts = [domain.map(|(oid, _)| i64::from(oid)), digits.map(i64::from)];
        // A cast that changes no value still ends its operand's declaration.
        if parts == [None; 2] && result.is_stable() {
            return result;
        }
        let [domain, digits] = parts.map(|part| Expr::constant(part, Type::Int8));
        Expr::new(Kind::External(CAST), result.ty.clone(), vec![result, domain, digits])
    }
}

/// A call that ends its argument's declaration, though it may be bound as that very argument.
pub(super) fn leaves_no_mark(written: &ast::Expr) -> bool {
    let ast::Expr::Call(call) = written else { return false };
    call.name.builtin().is_some_and(|name| name == "any_value" || Type::from_name(name).is_some())
}

/// What all of them have.
fn common<'a>(all: impl IntoIterator<Item = &'a Expr>, columns: &BTreeMap<Id, Declaration>) -> Declaration {
    let shared = |a: Declaration, b: Declaration| Declaration {
        domain: a.domain.filter(|_| a.domain == b.domain),
        time_precision: a.time_precision.filter(|_| a == b),
    };
    all.into_iter().map(|value| derive(value, columns)).reduce(shared).unwrap_or_default()
}

pub(super) fn derive(value: &Expr, columns: &BTreeMap<Id, Declaration>) -> Declaration {
    let number = |part| expr::as_constant(part)?.as_int();
    match (&value.kind, &value.args[..]) {
        (Kind::External(CAST), [_, domain, digits]) => Declaration {
            domain: number(domain).map(|oid| oid as Oid),
            time_precision: number(digits).map(|digits| digits as u8),
        },
        (Kind::Column(id), _) => columns.get(id).copied().unwrap_or_default(),
        (Kind::External(ONLY_ROW), [_, only]) => derive(only, columns),
        (Kind::Coalesce, options) => common(options, columns),
        (Kind::Call(own), options) if matches!(own.name(), "greatest" | "least") => common(options, columns),
        (Kind::Call(own), [_, digits]) if own.name() == "round_time" => {
            Declaration { domain: None, time_precision: number(digits).map(|digits| digits as u8) }
        }
        (Kind::Case, [branches @ .., otherwise]) | (Kind::Switch, [_, branches @ .., otherwise]) => {
            common(branches.iter().skip(1).step_by(2).chain([otherwise]), columns)
        }
        _ => Declaration::default(),
    }
}
