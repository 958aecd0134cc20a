//! Recognises the statements that name one row by its key, or none.

use lg_query::plan::RowLock;
use lg_value::{Expr, SharedPlan};

use super::{Body, Lookup, Source, Step, asks_session};

/// All that such a statement needs, in one place, since it mostly runs with cold caches.
pub enum Point {
    /// Computes one row from no table, as a lease call does.
    Compute(Vec<Expr>),
    Read {
        lookup: Lookup,
        lock: Option<RowLock>,
        output: Vec<Expr>,
    },
    Change {
        lookup: Lookup,
        plan: SharedPlan,
        command: &'static str,
        returns: bool,
    },
}

impl Point {
    pub(super) fn of(body: &Body) -> Option<Point> {
        let pipeline = body.source();
        match (body, &pipeline.source) {
            (Body::Select(_), Source::Values(rows)) if rows.len() == 1 && pipeline.steps.is_empty() => {
                Some(Point::Compute(rows[0].clone()))
            }
            (Body::Select(_), Source::Lookup(lookup)) if lookup.access.is_one_row() => {
                let lock = pipeline.locked_lookup().map(|(_, lock)| lock);
                let whole = lookup.stored.table.columns.iter().enumerate();
                let output = match &pipeline.steps[usize::from(lock.is_some())..] {
                    _ if pipeline.exprs().into_iter().any(asks_session) => return None,
                    [] => whole.map(|(position, column)| Expr::column(position, column.ty.clone())).collect(),
                    [Step::Project(output)] => output.clone(),
                    _ => return None,
                };
                Some(Point::Read { lookup: lookup.clone(), lock, output })
            }
            (Body::Modify(modify), Source::Lookup(lookup)) => Some(Point::Change {
                plan: modify.writing.at_owner.clone()?,
                lookup: lookup.clone(),
                command: modify.command(),
                returns: modify.writing.returning.is_some(),
            }),
            _ => None,
        }
    }
}
