//! Constant expressions, which PostgreSQL computes while it plans. One that fails does so even if no row reaches it.
//!
//! It does not once it has dropped their branch or their subquery's column, and it sees through more than we do. So
//! a failure counts only in a column that is read, and this stops at any condition that PostgreSQL might know the value of.

use std::cell::Cell;

use lg_types::{Error, HashMap, Result, error};
use lg_value::{Context, Expr, Inputs, Kind, Type, Value};

use super::{Binder, Effort};
use crate::plan::{Held, Id, Ids, JoinKind, Op, Plan, Rooted, Source, expr};

/// These depend on the session in PostgreSQL, which therefore leaves them until a row comes.
const STABLE: &str = "age array_to_json array_to_string concat concat_ws convert_from convert_to format \
    json_build_array json_build_object jsonb_build_array jsonb_build_object pg_typeof quote_literal quote_nullable \
    to_char to_date to_json to_jsonb to_timestamp";
/// A slow step is computed only if its arguments are this small, and it is none of those that make much of little.
const MAX_SLOW_BYTES: usize = 1024;
const ENLARGING: [&str; 3] = ["lpad", "repeat", "rpad"];

#[derive(Clone)]
enum Known {
    Constant(Value),
    /// It certainly depends on the row.
    Varies,
    Unsure,
}

#[derive(Default)]
struct Folder<'a> {
    shared: &'a [Rooted],
    /// An error is that of a constant in the column's definition.
    columns: HashMap<Id, Result<Known>>,
    /// The outcome for each of `shared` that has been read.
    folded: HashMap<usize, Result<()>>,
    has_time: bool,
    /// It has left out a step for want of time.
    needs_time: Cell<bool>,
}

impl Binder<'_> {
    pub(super) fn failing_constant(&self, root: &Rooted) -> Result<Option<Error>> {
        let mut folder =
            Folder { shared: &self.shared, has_time: self.effort == Effort::Full, ..Folder::default() };
        let failure = folder.rooted(root).err();
        match folder.needs_time.get() {
            true => Err(error!(STATEMENT_TOO_COMPLEX, "a constant may take long to compute")),
            false => Ok(failure),
        }
    }

    /// Whether `value` could be what [`Binder::failing_constant`] finds.
    pub(super) fn has_failing_constant(&self, value: &Expr) -> bool {
        let columns = expr::ids([value]).into_iter().map(|id| (id, Ok(Known::Varies))).collect();
        Folder { columns, has_time: self.effort == Effort::Full, ..Folder::default() }.know(value).is_err()
    }
}

/// Makes NULL of the branches that a constant rules out, if they read any of `columns`, so that those are not computed.
pub fn drop_from_dead_branches(whole: &mut Expr, columns: &Ids) {
    let folder = Folder::default();
    let constant = |part: &Expr| match part.is_stable().then(|| folder.know(part)) {
        Some(Ok(Known::Constant(value))) => Some(value),
        _ => None,
    };
    whole.rewrite(&mut |Expr { kind, args, .. }| {
        let (mut is_decided, mut is_skipped, count) = (false, false, args.len());
        for (place, part) in args.iter_mut().enumerate() {
            if std::mem::take(&mut is_skipped) || is_decided && (*kind != Kind::Case || place % 2 == 0) {
                is_skipped = is_decided;
                if expr::reads(part, columns) {
                    *part = expr::null(part.ty.clone());
                }
            } else if *kind == Kind::Case && place % 2 == 0 && place + 1 < count {
                let value = constant(part);
                is_decided = value == Some(Value::Bool(true));
                is_skipped = value.is_some() && !is_decided;
            } else if matches!(kind, Kind::And | Kind::Or | Kind::Coalesce) {
                is_decided = constant(part).is_some_and(|value| decides(kind, &value));
            }
        }
    });
}

/// Whether `AND`, `OR` or `COALESCE` stops at this value.
fn decides(kind: &Kind, value: &Value) -> bool {
    if *kind == Kind::Coalesce { !value.is_null() } else { value.as_bool() == Some(*kind == Kind::Or) }
}

impl Folder<'_> {
    fn rooted(&mut self, Rooted { plan, columns }: &Rooted) -> Result<()> {
        self.plan(plan)?;
        columns.iter().try_for_each(|column| self.know(&column.expr()).map(drop))
    }

    /// Fails if planning it would, whichever of its columns are read.
    fn plan(&mut self, plan: &Plan) -> Result<()> {
        plan.inputs.iter().try_for_each(|input| self.plan(input))?;
        if let Op::Apply { kind, inner } = &plan.op {
            // A subquery is planned only if its expression is still there.
            let planned = self.plan(inner).map(|()| Known::Varies);
            match kind {
                JoinKind::Mark(column) => drop(self.columns.insert(column.id, planned)),
                _ if planned.is_err() => {
                    self.columns.extend(inner.ids().into_iter().map(|id| (id, planned.clone())))
                }
                _ => {}
            }
            return Ok(());
        }
        self.operator(&plan.op)
    }

    fn operator(&mut self, op: &Op) -> Result<()> {
        let defined: Vec<(Id, Result<Known>)> = match op {
            Op::Filter(conditions) => return self.chain(&Kind::And, conditions).map(drop),
            Op::Join(join) => return self.chain(&Kind::And, &join.on).map(drop),
            Op::Compute(computed) => {
                computed.iter().map(|(column, value)| (column.id, self.know(value))).collect()
            }
            Op::Values { columns, rows } | Op::Union { columns, sources: rows } => {
                let across = |at: usize| match &rows[..] {
                    [only] => self.know(&only[at]),
                    _ => self.varying(rows.iter().map(|row| &row[at])),
                };
                columns.iter().enumerate().map(|(at, column)| (column.id, across(at))).collect()
            }
            Op::Aggregate(aggregate) => {
                let keys = aggregate.keys.iter().map(|(column, key)| Ok((column.id, Ok(self.know(key)?))));
                let calls = aggregate.calls.iter().map(|(column, call)| {
                    let order = call.order.iter().map(|key| &key.expr);
                    Ok((column.id, self.varying(call.args.iter().chain(&call.filter).chain(order))))
                });
                keys.chain(calls).collect::<Result<_>>()?
            }
            Op::Window(window) => {
                let keys = || window.partition.iter().chain(window.order.iter().map(|key| &key.expr));
                let calls = window.calls.iter();
                calls
                    .map(|(column, call)| {
                        (column.id, self.varying(call.args.iter().chain(&call.filter).chain(keys())))
                    })
                    .collect()
            }
            _ => {
                match op {
                    Op::Held(Held { source: Source::Shared(index), .. }) => self.shared_query(*index)?,
                    Op::Recursive(recursive) => self.plan(&recursive.step)?,
                    _ => {}
                }
                self.varying(op.exprs())?;
                op.defined().into_iter().map(|column| (column.id, Ok(Known::Varies))).collect()
            }
        };
        // Whether PostgreSQL sees a subquery's constant from outside depends on its plan.
        let seen = |known| if let Known::Constant(_) = known { Known::Unsure } else { known };
        self.columns.extend(defined.into_iter().map(|(id, known)| (id, known.map(seen))));
        Ok(())
    }

    fn shared_query(&mut self, index: usize) -> Result<()> {
        if !self.folded.contains_key(&index) {
            let outcome = self.rooted(&self.shared[index]);
            self.folded.insert(index, outcome);
        }
        self.folded[&index].clone()
    }

    /// For a value that is made of these, and is not constant even if they are.
    fn varying<'e>(&self, parts: impl IntoIterator<Item = &'e Expr>) -> Result<Known> {
        let mut parts = parts.into_iter().filter(|part| expr::as_constant(part).is_none());
        parts.try_for_each(|part| self.know(part).map(drop)).map(|()| Known::Varies)
    }

    fn know(&self, expr: &Expr) -> Result<Known> {
        match (&expr.kind, &expr.args[..]) {
            (Kind::Const(value), _) => Ok(Known::Constant(value.clone())),
            (Kind::Column(id), _) => self.columns.get(id).cloned().unwrap_or(Ok(Known::Unsure)),
            (Kind::Case, [branches @ .., otherwise]) => {
                let mut is_open = false;
                let mut last = otherwise;
                for [condition, result] in branches.as_chunks().0 {
                    match self.know(condition)? {
                        Known::Unsure => return Ok(Known::Unsure),
                        Known::Varies => is_open = self.know(result).map(|_| true)?,
                        Known::Constant(Value::Bool(true)) => {
                            last = result;
                            break;
                        }
                        Known::Constant(_) => {}
                    }
                }
                self.know(last).map(|known| if is_open { Known::Varies } else { known })
            }
            (Kind::And | Kind::Or | Kind::Coalesce, parts) => self.chain(&expr.kind, parts),
            (Kind::Switch | Kind::Attempt | Kind::Param(_), _) => Ok(Known::Unsure),
            (Kind::External(expr::ONLY_ROW), args) => self.varying(args),
            (Kind::External(_), args) => self.varying(args).map(|_| Known::Unsure),
            (Kind::Call(function), args) if function.is_volatile() || function.name() == "rethrow" => {
                self.varying(args)
            }
            (_, args) => self.step(expr, args.iter().map(|arg| self.know(arg)).collect::<Result<_>>()?),
        }
    }

    fn chain(&self, kind: &Kind, parts: &[Expr]) -> Result<Known> {
        let (mut varies, mut result) =
            (false, if *kind == Kind::Coalesce { Value::Null } else { (*kind == Kind::And).into() });
        for part in parts {
            match self.know(part)? {
                Known::Varies => varies = true,
                Known::Constant(value) if decides(kind, &value) => {
                    return Ok(if varies { Known::Unsure } else { Known::Constant(value) });
                }
                Known::Constant(Value::Null) => result = Value::Null,
                Known::Constant(_) => {}
                Known::Unsure => return Ok(Known::Unsure),
            }
        }
        Ok(if varies { Known::Varies } else { Known::Constant(result) })
    }

    fn step(&self, expr: &Expr, args: Vec<Known>) -> Result<Known> {
        let (mut constants, mut has_null) = (Vec::new(), false);
        for (known, arg) in args.into_iter().zip(&expr.args) {
            match known {
                Known::Unsure => return Ok(Known::Unsure),
                Known::Constant(value) => {
                    has_null |= value.is_null();
                    constants.push(Expr::constant(value, arg.ty.clone()));
                }
                Known::Varies => {}
            }
        }
        if constants.len() < expr.args.len() {
            return Ok(if has_null { Known::Unsure } else { Known::Varies });
        }
        let alone = Expr::new(expr.kind.clone(), expr.ty.clone(), constants);
        if !is_immutable(&alone) || alone.may_be_slow() && !self.has_time_for(&alone) {
            return Ok(Known::Unsure);
        }
        match alone.eval(&Inputs { row: &[], params: &[], context: &Context::default() }) {
            Err(error) if !error.state.as_str().starts_with("22") => Ok(Known::Unsure),
            value => value.map(Known::Constant),
        }
    }

    fn has_time_for(&self, step: &Expr) -> bool {
        let bytes: usize = step.args.iter().filter_map(expr::as_constant).map(Value::bytes).sum();
        let enlarges = step.ty.holds(&Type::Padded)
            || matches!(step.kind, Kind::Call(function) if ENLARGING.contains(&function.name()));
        let is_bounded = bytes <= MAX_SLOW_BYTES && !enlarges;
        self.needs_time.update(|needs| needs || is_bounded && !self.has_time);
        is_bounded && self.has_time
    }
}

/// Whether PostgreSQL holds that this step's value depends on its arguments alone.
fn is_immutable(step: &Expr) -> bool {
    use Type::*;
    let types = || step.args.iter().map(|arg| &arg.ty).chain([&step.ty]);
    let elements = || types().map(|ty| ty.element().unwrap_or(ty));
    if elements().any(|ty| matches!(ty, TimestampTz | Record(_) | Reference | Regtype | Unknown)) {
        return false;
    }
    match step.kind {
        Kind::Call(function) => {
            let prints = function.name() == "||" && step.ty.is_string() && !types().all(Type::is_string);
            !step.args.is_empty() && !prints && !STABLE.split(' ').any(|name| name == function.name())
        }
        // The text of an array or a time depends on settings.
        Kind::Cast(_) if elements().any(Type::is_string) => {
            step.ty.element().is_some() == step.args[0].ty.element().is_some()
                && !elements().any(|ty| matches!(ty, Date | Time | Timestamp | Interval))
        }
        _ => true,
    }
}
