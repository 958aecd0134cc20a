//! Typed expressions, and their evaluation one row at a time.

use std::borrow::Cow;
use std::cmp::Ordering;

use lg_types::{Error, Result, SqlState, error};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Arithmetic, Coercion, Context, Derived, Function, Type, Value};

/// Built by [`typing`](crate::typing), which inserts every cast that the operands need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expr {
    pub kind: Kind,
    pub ty: Type,
    pub args: Vec<Expr>,
    /// It chooses the functions that are called on this value, and so is no part of the value.
    #[serde(skip)]
    pub collation: Derived,
}

impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        self.kind == other.kind && self.ty == other.ty && self.args == other.args
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Const(Value),
    Column(usize),
    /// `$1` is 0.
    Param(usize),
    /// Computed by [`Env::external`]: a session function, subquery or aggregate that the caller numbered.
    External(usize),
    /// Of its argument, to this expression's type.
    Cast(Coercion),
    /// Two numbers: both integers (of any widths), both floats or both numerics (of any scales).
    Arithmetic(Arithmetic),
    /// Two values that are held alike. Integer widths, numeric scales and string types may differ.
    Compare(Comparison),
    /// A value against the items of an array: `ANY`, or else `ALL`. `IN (..)` is `= ANY (ARRAY[..])`.
    Quantified {
        op: Comparison,
        any: bool,
    },
    /// `IS DISTINCT FROM`.
    Distinct,
    And,
    Or,
    Not,
    IsNull,
    /// Conditions alternate with results, and the last argument is the `ELSE`.
    Case,
    Coalesce,
    /// `ARRAY[..]` or `ROW(..)`, by its type.
    List,
    Call(Function),
    /// As `Case`, after an operand that is computed once, and with values to equal it in place of conditions.
    Switch,
    /// The first argument, or NULL if a cast to the type of the second makes them equal.
    NullIf,
    /// Its argument, or NULL if that meets a value which it cannot compute with.
    Attempt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

impl Comparison {
    pub fn from_symbol(symbol: &str) -> Option<Comparison> {
        use Comparison::*;
        [Eq, Ne, Lt, Le, Gt, Ge].into_iter().find(|op| op.symbol() == symbol)
    }

    pub fn symbol(self) -> &'static str {
        ["=", "<>", "<", "<=", ">", ">="][self as usize]
    }

    /// `None` if either is NULL.
    pub fn test(self, left: &Value, right: &Value) -> Option<bool> {
        (!left.is_null() && !right.is_null()).then(|| self.holds(left.compare(right)))
    }

    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Comparison::Eq => order.is_eq(),
            Comparison::Ne => order.is_ne(),
            Comparison::Lt => order.is_lt(),
            Comparison::Le => order.is_le(),
            Comparison::Gt => order.is_gt(),
            Comparison::Ge => order.is_ge(),
        }
    }

    /// The same test with its operands swapped.
    pub fn flip(self) -> Comparison {
        match self {
            Comparison::Lt => Comparison::Gt,
            Comparison::Le => Comparison::Ge,
            Comparison::Gt => Comparison::Lt,
            Comparison::Ge => Comparison::Le,
            symmetric => symmetric,
        }
    }
}

/// Where an expression's leaves get their values.
pub trait Env {
    fn column(&self, position: usize) -> Result<Value>;

    /// The column, if it is at hand as a value, so that a step need not copy it.
    fn lend(&self, _position: usize) -> Option<&Value> {
        None
    }

    fn params(&self) -> &[Value];

    fn context(&self) -> &Context;

    /// The value of [`Kind::External`]. Its arguments are not evaluated yet.
    fn external(&self, id: usize, _args: &[Expr]) -> Result<Value> {
        Err(Error::internal(format!("external expression {id} has no value here")))
    }

    /// The value of a volatile function, which `draw` computes.
    fn volatile(&self, draw: &dyn Fn() -> Result<Value>) -> Result<Value> {
        draw()
    }

    /// Is shown each value of no fixed size that a step yields, before another step uses it.
    fn spend(&self, _: &Value, _: &Type) -> Result<()> {
        Ok(())
    }
}

/// The plain [`Env`]: a decoded row and parameters.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub row: &'a [Value],
    pub params: &'a [Value],
    pub context: &'a Context,
}

impl Env for Inputs<'_> {
    fn column(&self, position: usize) -> Result<Value> {
        self.row.get(position).cloned().ok_or_else(|| Error::internal(format!("no column {position}")))
    }

    fn lend(&self, position: usize) -> Option<&Value> {
        self.row.get(position)
    }

    fn params(&self) -> &[Value] {
        self.params
    }

    fn context(&self) -> &Context {
        self.context
    }
}

impl Expr {
    pub fn new(kind: Kind, ty: Type, args: Vec<Expr>) -> Expr {
        Expr { collation: Derived::of(&kind, &ty, &args), kind, ty, args }
    }

    pub fn constant(value: impl Into<Value>, ty: Type) -> Expr {
        Expr::new(Kind::Const(value.into()), ty, Vec::new())
    }

    pub fn column(position: usize, ty: Type) -> Expr {
        Expr::new(Kind::Column(position), ty, Vec::new())
    }

    /// This expression or one inside it passes `test`.
    pub fn any(&self, test: &mut impl FnMut(&Expr) -> bool) -> bool {
        test(self) || self.args.iter().any(|arg| arg.any(test))
    }

    /// Visits every expression, arguments first.
    pub fn rewrite(&mut self, change: &mut impl FnMut(&mut Expr)) {
        self.args.iter_mut().for_each(|arg| arg.rewrite(change));
        change(self);
    }

    /// Has one value for a whole statement: it reads no column, and calls nothing volatile or external.
    pub fn is_stable(&self) -> bool {
        !self.any(&mut |expr| match expr.kind {
            Kind::Column(_) | Kind::External(_) => true,
            Kind::Call(function) => function.is_volatile(),
            _ => false,
        })
    }

    /// It calls a built-in function that gives another answer each time.
    pub fn is_volatile(&self) -> bool {
        self.any(&mut |expr| matches!(expr.kind, Kind::Call(function) if function.is_volatile()))
    }

    /// The conditions that this one joins with `AND`, or else itself.
    pub fn conjuncts(&self) -> Vec<&Expr> {
        match self.kind {
            Kind::And => self.args.iter().flat_map(Expr::conjuncts).collect(),
            _ => vec![self],
        }
    }

    /// As `WHERE` tests it: NULL does not pass.
    pub fn is_true(&self, env: &dyn Env) -> Result<bool> {
        Ok(self.eval(env)? == Value::Bool(true))
    }

    /// A copy, for syntax that uses an operand twice. Nesting such syntax would double the size each time.
    pub fn copy(&self) -> Result<Expr> {
        const MAX_NODES: usize = 2000;
        let mut nodes = 0..MAX_NODES;
        match self.any(&mut |_| nodes.next().is_none()) {
            true => Err(error!(STATEMENT_TOO_COMPLEX, "a repeated operand has more than {MAX_NODES} parts")),
            false => Ok(self.clone()),
        }
    }

    pub fn eval(&self, env: &dyn Env) -> Result<Value> {
        let value = match (&self.kind, &self.args[..]) {
            (Kind::Const(value), _) => value.clone(),
            (Kind::Column(position), _) => env.column(*position)?,
            (Kind::Param(index), _) => env.params().get(*index).cloned().ok_or_else(|| {
                Error::new(SqlState(*b"42P02"), format!("there is no parameter ${}", index + 1))
            })?,
            (Kind::External(id), args) => env.external(*id, args)?,
            (Kind::Cast(how), [arg]) => arg.eval(env)?.cast(&arg.ty, &self.ty, *how, env.context())?,
            (Kind::Arithmetic(op), [left, right]) => op.apply(left.eval(env)?, right.eval(env)?, &self.ty)?,
            (Kind::Compare(op), [left, right]) => op.test(&*left.operand(env)?, &*right.operand(env)?).into(),
            (Kind::Quantified { op, any }, [left, array]) => {
                let left = left.eval(env)?;
                match &array.kind {
                    Kind::List => {
                        decide(*any, array.args.iter().map(|item| Ok(op.test(&left, &item.eval(env)?))))?
                    }
                    _ => match array.operand(env)?.as_array() {
                        Some(items) => decide(*any, items.iter().map(|item| Ok(op.test(&left, item))))?,
                        None => Value::Null,
                    },
                }
            }
            (Kind::Distinct, [left, right]) => {
                left.operand(env)?.compare(&*right.operand(env)?).is_ne().into()
            }
            (Kind::And | Kind::Or, args) => {
                decide(self.kind == Kind::Or, args.iter().map(|arg| Ok(arg.eval(env)?.as_bool())))?
            }
            (Kind::Not, [arg]) => arg.eval(env)?.as_bool().map(|b| !b).into(),
            (Kind::IsNull, [arg]) => arg.operand(env)?.is_null().into(),
            (Kind::Case, [branches @ .., otherwise]) => {
                for [condition, result] in branches.as_chunks().0 {
                    if condition.is_true(env)? {
                        return result.eval(env);
                    }
                }
                otherwise.eval(env)?
            }
            (Kind::Switch, [operand, branches @ .., otherwise]) => {
                let operand = operand.eval(env)?;
                for [choice, result] in branches.as_chunks().0 {
                    if Comparison::Eq.test(&operand, &choice.eval(env)?) == Some(true) {
                        return result.eval(env);
                    }
                }
                otherwise.eval(env)?
            }
            (Kind::NullIf, [left, right]) => {
                let value = left.eval(env)?;
                let widened = value.clone().cast(&left.ty, &right.ty, Coercion::Comparison, env.context())?;
                if Comparison::Eq.test(&widened, &right.eval(env)?) == Some(true) {
                    Value::Null
                } else {
                    value
                }
            }
            (Kind::Attempt, [arg]) => arg
                .eval(env)
                .or_else(|error| may_be_about_value(&error).then_some(Value::Null).ok_or(error))?,
            (Kind::Coalesce, args) => {
                let mut values = args.iter().map(|arg| arg.eval(env));
                values.find(|value| !matches!(value, Ok(Value::Null))).transpose()?.into()
            }
            (Kind::List, args) => Value::Array(args.iter().map(|arg| arg.eval(env)).collect::<Result<_>>()?),
            (Kind::Call(function), args) => {
                let values = args.iter().map(|arg| arg.operand(env)).collect::<Result<SmallVec<[_; 3]>>>()?;
                let values = SmallVec::<[&Value; 3]>::from_iter(values.iter().map(AsRef::as_ref));
                let call = || function.call(self, &values, env.context());
                if function.is_volatile() { env.volatile(&call)? } else { call()? }
            }
            (kind, args) => return Err(Error::internal(format!("{kind:?} has {} arguments", args.len()))),
        };
        self.yields(&value, env).map(|()| value)
    }

    /// Its value if it is a constant or a parameter.
    pub(crate) fn given<'a>(&'a self, params: &'a [Value]) -> Option<&'a Value> {
        match &self.kind {
            Kind::Const(value) => Some(value),
            Kind::Param(index) => params.get(*index),
            _ => None,
        }
    }

    /// As [`Expr::eval`], for a step that only looks at the value.
    #[inline]
    fn operand<'a>(&'a self, env: &'a dyn Env) -> Result<Cow<'a, Value>> {
        let at_hand = match self.kind {
            Kind::Column(position) => env.lend(position),
            _ => self.given(env.params()),
        };
        match at_hand {
            Some(value) => self.yields(value, env).map(|()| Cow::Borrowed(value)),
            None => self.eval(env).map(Cow::Owned),
        }
    }

    #[inline]
    fn yields(&self, value: &Value, env: &dyn Env) -> Result<()> {
        if matches!(
            value,
            Value::Text(_) | Value::Padded(_) | Value::Bytes(_) | Value::Numeric(_) | Value::Array(_)
        ) {
            env.spend(value, &self.ty)?;
        }
        value.check()
    }
}

/// Makes a text of an error about values or the names in them, for the function `rethrow`. Any other error stands.
pub fn catch(error: Error) -> Result<Value> {
    match error.state.as_str() {
        state if matches!(&state[..2], "21" | "22" | "42") => Ok(format!("{state}{}", error.message).into()),
        _ => Err(error),
    }
}

/// Whether computing the same for other rows may succeed.
pub fn may_be_about_value(error: &Error) -> bool {
    matches!(error.state.class(), "0A" | "21" | "22" | "23" | "3D" | "3F" | "42" | "54")
}

pub(crate) fn thrown(caught: &str) -> Error {
    let state = caught.as_bytes().first_chunk().copied().filter(|state: &[u8; 5]| state.is_ascii());
    Error::new(SqlState(state.unwrap_or(*b"22000")), caught.get(5..).unwrap_or_default())
}

/// Three-valued `OR` if `decisive` is true, else `AND`. It stops at the first decisive answer.
fn decide(decisive: bool, answers: impl Iterator<Item = Result<Option<bool>>>) -> Result<Value> {
    let mut result = Value::Bool(!decisive);
    for answer in answers {
        match answer? {
            Some(answer) if answer == decisive => return Ok(decisive.into()),
            Some(_) => {}
            None => result = Value::Null,
        }
    }
    Ok(result)
}
