//! Recognises the statements that name one row by its key, or none.

use lg_query::plan::RowLock;
use lg_value::{Expr, Kind, SharedPlan, Type};

use super::{Body, Lookup, Source, Step, asks_session};
use crate::call::Call;

/// All that such a statement needs, in one place, since it mostly runs with cold caches.
pub enum Point {
    /// Computes one row from no table.
    Compute(Vec<Expr>),
    /// That row is the answer to one lease call, whose arguments make no call themselves.
    Lease(Call, Vec<Expr>),
    Read {
        lookup: Lookup,
        lock: Option<RowLock>,
        output: Vec<Expr>,
        /// The output's places in the stored row, if it can be sent from there.
        places: Option<Vec<usize>>,
    },
    Change {
        lookup: Lookup,
        plan: SharedPlan,
        command: &'static str,
        returns: bool,
    },
}

/// Texts of these types are sent as they are stored, and their other values are short.
fn stored_place(output: &Expr) -> Option<usize> {
    use Type::*;
    let is_plain = matches!(
        output.ty,
        Bool | Int2
            | Int4
            | Int8
            | Float4
            | Float8
            | Text
            | Varchar(_)
            | Date
            | Timestamp
            | TimestampTz
            | Uuid
    );
    if let Kind::Column(place) = output.kind
        && is_plain
    {
        Some(place)
    } else {
        None
    }
}

impl Point {
    pub(super) fn of(body: &Body) -> Option<Point> {
        let pipeline = body.source();
        match (body, &pipeline.source) {
            (Body::Select(_), Source::Values(rows)) if rows.len() == 1 && pipeline.steps.is_empty() => {
                Some(match &rows[0][..] {
                    [Expr { kind: Kind::External(id), args, .. }]
                        if let Ok(
                            call @ (Call::Acquire
                            | Call::TryAcquire
                            | Call::Renew
                            | Call::Release
                            | Call::Use),
                        ) = Call::numbered(*id)
                            && args.iter().all(Expr::is_stable) =>
                    {
                        Point::Lease(call, args.clone())
                    }
                    row => Point::Compute(row.into()),
                })
            }
            (Body::Select(_), Source::Lookup(lookup)) if lookup.access.is_one_row() => {
                let lock = pipeline.locked_lookup().map(|(_, lock)| lock);
                let whole = lookup.stored.table.columns.iter().enumerate();
                let output: Vec<_> = match &pipeline.steps[usize::from(lock.is_some())..] {
                    _ if pipeline.exprs().into_iter().any(asks_session) => return None,
                    // A row that it rejects must stay open to key shares.
                    _ if lookup.filter.is_some()
                        && lock.is_some_and(|own| own.mode == lg_types::Mode::Total) =>
                    {
                        return None;
                    }
                    [] => whole.map(|(position, column)| Expr::column(position, column.ty.clone())).collect(),
                    [Step::Project(output)] => output.clone(),
                    _ => return None,
                };
                let places = output.iter().map(stored_place).collect();
                Some(Point::Read { lookup: lookup.clone(), lock, output, places })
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
