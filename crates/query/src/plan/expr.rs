//! Small tools for building and inspecting expressions over numbered columns.

use lg_types::{Error, Result, error};
use lg_value::{Coercion, Comparison, Expr, Kind, Type, Value};

use super::{Column, Id, Ids};

/// The one `Kind::External` that is ours. Given a scalar subquery's row count and value, it is that
/// value, or an error if there were several rows.
pub const ONLY_ROW: usize = usize::MAX;

/// A call of a user's function, which only the session can make. Before its arguments come the function's number, and
/// a NULL of its result's type. It gives a set as an array.
pub const ROUTINE: usize = ONLY_ROW - 3;
/// The same for one that is not volatile.
pub const STABLE_ROUTINE: usize = ONLY_ROW - 4;

pub fn any_call(expr: &Expr, ids: &[usize]) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::External(id) if ids.contains(&id)))
}

pub fn calls_routine(expr: &Expr) -> bool {
    any_call(expr, &[ROUTINE, STABLE_ROUTINE])
}

pub fn calls_stable_routine(expr: &Expr) -> bool {
    any_call(expr, &[STABLE_ROUTINE])
}

pub fn calls_volatile_routine(expr: &Expr) -> bool {
    any_call(expr, &[ROUTINE])
}

/// As [`is_volatile`], but a fact about the session stays the same, and so does what a stable function gives.
pub fn varies(expr: &Expr) -> bool {
    expr.is_volatile() || calls_volatile_routine(expr)
}

/// No function has this number. A call of it asks the session for the value of a subquery that may not have run yet.
/// Its arguments are the parameter that stands for that, and its place among those that subqueries add.
pub const LATE_SUBQUERY: u32 = 0;

pub fn late(parameter: Expr, place: usize, is_volatile: bool) -> Expr {
    let ty = parameter.ty.clone();
    let args = vec![Expr::constant(LATE_SUBQUERY, Type::Oid), null(ty.clone()), parameter, int(place as i64)];
    Expr::new(Kind::External(if is_volatile { ROUTINE } else { STABLE_ROUTINE }), ty, args)
}

/// The parameter that [`late`] was given.
pub fn as_late(expr: &Expr) -> Option<&Expr> {
    match (&expr.kind, &expr.args[..]) {
        (Kind::External(ROUTINE | STABLE_ROUTINE), [number, _, parameter, _]) => {
            (as_constant(number) == Some(&LATE_SUBQUERY.into())).then_some(parameter)
        }
        _ => None,
    }
}

/// Computes [`ONLY_ROW`].
pub fn only_row(args: &[Value]) -> Result<Value> {
    match args {
        [Value::Int(2..), _] => Err(error!(
            CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression"
        )),
        _ => Ok(args.last().cloned().unwrap_or_default()),
    }
}

pub fn int(n: i64) -> Expr {
    Expr::constant(n, Type::Int8)
}

pub fn null(ty: Type) -> Expr {
    Expr::constant(Value::Null, ty)
}

pub fn test(kind: Kind, args: Vec<Expr>) -> Expr {
    Expr::new(kind, Type::Bool, args)
}

pub fn not(expr: Expr) -> Expr {
    test(Kind::Not, vec![expr])
}

pub fn is_null(expr: Expr) -> Expr {
    test(Kind::IsNull, vec![expr])
}

/// The operands must be held alike.
pub fn compare(op: Comparison, left: Expr, right: Expr) -> Expr {
    test(Kind::Compare(op), vec![left, right])
}

pub fn all(conditions: Vec<Expr>) -> Expr {
    connect(Kind::And, conditions)
}

pub fn any(conditions: Vec<Expr>) -> Expr {
    connect(Kind::Or, conditions)
}

fn connect(kind: Kind, mut conditions: Vec<Expr>) -> Expr {
    match conditions.len() {
        0 => Expr::constant(kind == Kind::And, Type::Bool),
        1 => conditions.remove(0),
        _ => test(kind, conditions),
    }
}

/// `value` where `condition` is true, and otherwise NULL.
pub fn only_if(condition: Expr, value: Expr) -> Expr {
    let ty = value.ty.clone();
    Expr::new(Kind::Case, ty.clone(), vec![condition, value, null(ty)])
}

/// `value`, once each of `first` has been computed in vain.
pub fn after(first: Vec<Expr>, value: Expr) -> Expr {
    if first.is_empty() {
        return value;
    }
    only_if(all(first.into_iter().map(|own| not(is_null(is_null(own)))).collect()), value)
}

/// This part, whatever its arguments are, may fail.
pub fn computes(part: &Expr) -> bool {
    match part.kind {
        Kind::Cast(_) => !matches!(
            (&part.args[0].ty, &part.ty),
            (Type::Int2 | Type::Int4, Type::Int4 | Type::Int8) | (Type::Varchar(_), Type::Text)
        ),
        ref kind => matches!(kind, Kind::Arithmetic(_) | Kind::Call(_) | Kind::External(_) | Kind::NullIf),
    }
}

/// A call without arguments, such as `now()`, has nothing to fail on.
pub fn may_fail(expr: &Expr) -> bool {
    expr.any(&mut |part| computes(part) && !part.args.is_empty())
}

/// As `condition`, but it passes a row on which that fails. It only spares work: something later must decide.
pub fn passing_failures(condition: Expr) -> Expr {
    let or =
        |value, otherwise: bool| test(Kind::Coalesce, vec![value, Expr::constant(otherwise, Type::Bool)]);
    or(test(Kind::Attempt, vec![or(condition, false)]), true)
}

/// What [`passing_failures`] made this of, if it did.
pub fn without_passing_failures(wrapped: &Expr) -> Option<&Expr> {
    let attempt = wrapped.args.first().filter(|own| own.kind == Kind::Attempt)?;
    attempt.args.first()?.args.first().filter(|&own| passing_failures(own.clone()) == *wrapped)
}

pub fn cast(expr: Expr, to: &Type) -> Expr {
    if expr.ty == *to { expr } else { Expr::new(Kind::Cast(Coercion::Explicit), to.clone(), vec![expr]) }
}

pub fn as_column(expr: &Expr) -> Option<Id> {
    if let Kind::Column(id) = expr.kind { Some(id) } else { None }
}

pub fn as_constant(expr: &Expr) -> Option<&Value> {
    if let Kind::Const(value) = &expr.kind { Some(value) } else { None }
}

/// The columns that these expressions read.
pub fn ids<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Ids {
    let mut ids = Ids::default();
    for expr in exprs {
        expr.any(&mut |expr| {
            ids.extend(as_column(expr));
            false
        });
    }
    ids
}

pub fn reads(expr: &Expr, ids: &Ids) -> bool {
    expr.any(&mut |expr| as_column(expr).is_some_and(|id| ids.contains(&id)))
}

/// It raises the error of a subquery in a branch, if that has one.
pub fn is_raising(expr: &Expr) -> bool {
    matches!(expr.kind, Kind::Call(function) if function.name() == "rethrow")
}

/// It calls the session, so only the gateway can compute it.
pub fn needs_gateway(expr: &Expr) -> bool {
    expr.any(&mut |expr| matches!(expr.kind, Kind::External(id) if id != ONLY_ROW))
}

/// Computing it twice may give two answers, or have two effects.
pub fn is_volatile(expr: &Expr) -> bool {
    needs_gateway(expr) || expr.is_volatile()
}

/// Replaces the columns for which `replacement` has an expression.
pub fn substitute(expr: &mut Expr, replacement: impl Fn(Id) -> Option<Expr>) {
    expr.rewrite(&mut |expr| {
        if let Some(new) = as_column(expr).and_then(&replacement) {
            *expr = new;
        }
    });
}

/// Replaces the columns that `definitions` computes by their expressions.
pub fn inline(expr: &mut Expr, definitions: &[(Column, Expr)]) {
    substitute(expr, |id| {
        definitions.iter().find(|(column, _)| column.id == id).map(|(_, expr)| expr.clone())
    });
}

/// How many parts it has. A long constant counts as one for each KiB.
pub fn size(expr: &Expr) -> usize {
    1 + as_constant(expr).map_or(0, |value| value.bytes() >> 10) + expr.args.iter().map(size).sum::<usize>()
}

pub const MAX_SIZE: usize = 10_000;
const MAX_DEPTH: usize = 300;

pub fn is_of_safe_size(expr: &Expr) -> bool {
    fn depth(expr: &Expr) -> usize {
        1 + expr.args.iter().map(depth).max().unwrap_or(0)
    }
    size(expr) <= MAX_SIZE && depth(expr) <= MAX_DEPTH
}

/// Whether [`inline`] leaves `expr` of a safe size and depth. Through a chain of operators, each inlining
/// would multiply the one and add to the other.
pub fn can_inline(expr: &Expr, definitions: &[(Column, Expr)]) -> bool {
    fn measure(expr: &Expr, definitions: &[(Column, Expr)]) -> (usize, usize) {
        match as_column(expr).and_then(|id| definitions.iter().find(|(column, _)| column.id == id)) {
            Some((_, definition)) => measure(definition, &[]),
            None if expr.args.is_empty() => (size(expr), 1),
            None => (expr.args.iter().map(|arg| measure(arg, definitions)))
                .fold((1, 1), |(size, depth), arg| (size + arg.0, depth.max(1 + arg.1))),
        }
    }
    let (new_size, new_depth) = measure(expr, definitions);
    new_size == size(expr) || (new_size <= MAX_SIZE && new_depth <= MAX_DEPTH)
}

/// If this is `a = b`, where one reads only `left` of the two sets and the other only `right`: those two.
pub fn equated<'a>(condition: &'a Expr, left: &Ids, right: &Ids) -> Option<[&'a Expr; 2]> {
    let (Kind::Compare(Comparison::Eq), [a, b]) = (&condition.kind, &condition.args[..]) else { return None };
    let only = |expr, own, other| reads(expr, own) && !reads(expr, other) && !is_volatile(expr);
    [[a, b], [b, a]].into_iter().find(|[a, b]| only(a, left, right) && only(b, right, left))
}

/// If this compares a column with a constant: the three parts, with the column on the left.
pub fn column_test(condition: &Expr) -> Option<(Id, Comparison, &Value)> {
    let (&Kind::Compare(op), [a, b]) = (&condition.kind, &condition.args[..]) else { return None };
    [(a, op, b), (b, op.flip(), a)]
        .into_iter()
        .find_map(|(a, op, b)| Some((as_column(a)?, op, as_constant(b)?)))
}

/// If this is `column IN (constants)`: the column and the constants.
pub fn column_list(condition: &Expr) -> Option<(Id, &[Value])> {
    let (Kind::Quantified { op: Comparison::Eq, any: true }, [a, b]) = (&condition.kind, &condition.args[..])
    else {
        return None;
    };
    Some((as_column(a)?, as_constant(b)?.as_array()?))
}

pub fn position(id: Id, columns: &[Column]) -> Result<usize> {
    let found = columns.iter().position(|column| column.id == id);
    found.ok_or_else(|| Error::internal(format!("the plan has lost column {id}")))
}

/// A copy that names columns by their positions in `columns`, ready to evaluate.
pub fn positioned(expr: &Expr, columns: &[Column]) -> Result<Expr> {
    lg_memory::check()?;
    let kind = match expr.kind {
        Kind::Column(id) => Kind::Column(position(id, columns)?),
        ref other => other.clone(),
    };
    Ok(Expr::new(kind, expr.ty.clone(), all_positioned(&expr.args, columns)?))
}

pub fn all_positioned<'a>(
    exprs: impl IntoIterator<Item = &'a Expr>,
    columns: &[Column],
) -> Result<Vec<Expr>> {
    exprs.into_iter().map(|expr| positioned(expr, columns)).collect()
}
