//! The precisions that PostgreSQL would give a query's outputs that are times. A [`Type`] has none, so no plan that runs
//! has any.

use std::collections::BTreeMap;

use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Expr, Kind, Type};

use super::types::column_sources;
use super::{Binder, Namespace};
use crate::plan::expr::{self, ONLY_ROW};
use crate::plan::{Action, Id, Op, Plan};

/// Stands for a cast, with its result and its precision.
const CAST: usize = ONLY_ROW - 2;

type Precisions = BTreeMap<Id, Option<u8>>;

impl Namespace<'_> {
    /// One for each output, or none if the marks keep the query from binding.
    pub fn time_precisions(self, query: &ast::Query) -> Vec<Option<u8>> {
        time_precisions(self, query).unwrap_or_default()
    }
}

fn time_precisions(namespace: Namespace, query: &ast::Query) -> Result<Vec<Option<u8>>> {
    let mut binder = Binder { marks_casts: true, ..Binder::new(namespace) };
    binder.foresee_whole_rows(query);
    let (_, root) = binder.settled_query(query)?;
    let columns = binder.declared_in(&root.plan);
    Ok(root.columns.iter().map(|column| derive(&column.expr(), &columns)).collect())
}

impl Binder<'_> {
    /// Of each column of a plan that was bound with marks.
    fn declared_in(&self, root: &Plan) -> Precisions {
        let mut columns = Precisions::new();
        for op in self.shared.iter().map(|rooted| &rooted.plan).chain([root]).flat_map(Plan::ops) {
            let (table, own) = match op {
                Op::Scan(scan) => (&self.tables[scan.table], &scan.columns),
                Op::Write(write) if let Action::Insert { columns, .. } = &write.action => {
                    (&write.table, columns)
                }
                _ => continue,
            };
            columns.extend(own.iter().map(|(column, at)| (column.id, table.columns[*at].time_precision)));
        }
        for (id, sources) in column_sources(root, &self.shared) {
            let precision = common(&sources, &columns);
            columns.entry(id).or_insert(precision);
        }
        columns
    }

    pub(super) fn mark_cast(&self, result: Expr, to: &ast::TypeName) -> Expr {
        let domain = to.name.user_type(self.catalog).and_then(|own| own.domain());
        let digits = domain.map_or(lg_bind::time_precision(to), |own| own.value.time_precision);
        // A cast that changes no value still ends its operand's declaration.
        if digits.is_none() && result.is_stable() {
            return result;
        }
        let digits = Expr::constant(digits.map(i64::from), Type::Int8);
        Expr::new(Kind::External(CAST), result.ty.clone(), vec![result, digits])
    }
}

/// A call that ends its argument's declaration, though it may be bound as that very argument.
pub(super) fn leaves_no_mark(written: &ast::Expr) -> bool {
    let ast::Expr::Call(call) = written else { return false };
    call.name.builtin().is_some_and(|name| name == "any_value" || Type::from_name(name).is_some())
}

/// What all of them have.
fn common<'a>(all: impl IntoIterator<Item = &'a Expr>, columns: &Precisions) -> Option<u8> {
    all.into_iter().map(|value| derive(value, columns)).reduce(|a, b| a.filter(|_| a == b))?
}

fn derive(value: &Expr, columns: &Precisions) -> Option<u8> {
    let number = |digits| Some(expr::as_constant(digits)?.as_int()? as u8);
    match (&value.kind, &value.args[..]) {
        (Kind::External(CAST), [_, digits]) => number(digits),
        (Kind::Column(id), _) => *columns.get(id)?,
        (Kind::External(ONLY_ROW), [_, only]) => derive(only, columns),
        (Kind::Coalesce, options) => common(options, columns),
        (Kind::Call(own), options) if matches!(own.name(), "greatest" | "least") => common(options, columns),
        (Kind::Call(own), [_, digits]) if own.name() == "round_time" => number(digits),
        (Kind::Case, [branches @ .., otherwise]) | (Kind::Switch, [_, branches @ .., otherwise]) => {
            common(branches.iter().skip(1).step_by(2).chain([otherwise]), columns)
        }
        _ => None,
    }
}
