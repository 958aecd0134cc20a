//! The built-in functions and operators: tables of signatures with their code, and the choice among overloads.
//!
//! A signature reads `name(argument, ..) result`. Besides type names it may use `T` for one type that the
//! call decides, `any` for a value of any type, `scalar` for any but an array, `record` for any row,
//! and `..` after a last argument
//! that repeats. It ends with `lax` if the function sees NULL arguments, `volatile` if equal calls may
//! differ, and `enums` if `T` must be an enum.

mod array;
mod enums;
mod hash;
mod inet;
mod json;
mod json_parts;
mod number;
mod number_pattern;
mod pattern;
mod string;
mod time;
mod uuids;

use std::fmt;
use std::sync::LazyLock;

use bigdecimal::BigDecimal;
use lg_types::{Error, HashMap, Result, SqlState, error};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub use string::{quote_identifier, quote_literal};
pub use time::{truncation, whole_field};

use crate::typing::common_type;
use crate::{Coercion, Context, Expr, Interval, Letters, Type, Value, missing};

/// The largest string that a function may build.
const MAX_BYTES: usize = 64 << 20;
const SMALL_BYTES: usize = 32 << 10;

/// The most comparisons that one search may make. Most cannot be cancelled, so they must not run for long.
const MAX_STEPS: usize = 1 << 28;

/// Tells the number of a function with [`Letters::Unicode`] from that of its twin.
const IN_UNICODE: u32 = 1;

type Code = fn(&Call) -> Result<Value>;
/// Signatures that share code are separated by `; `.
type Table = &'static [(&'static str, Code)];

/// One overload of a built-in function or operator. It travels as the hash of its signature.
#[derive(Clone, Copy)]
pub struct Function(&'static Definition);

#[derive(Clone)]
struct Definition {
    signature: &'static str,
    id: u32,
    name: &'static str,
    params: Vec<Slot>,
    repeats: bool,
    result: Slot,
    lax: bool,
    volatile: bool,
    enums: bool,
    /// It may make text of arguments of any type.
    prints: bool,
    code: Code,
    /// Only for a function that depends on them, which has a definition for each.
    letters: Option<Letters>,
}

#[derive(Clone, PartialEq)]
enum Slot {
    Exact(Type),
    Element,
    Array,
    Scalar,
    Record,
    Any,
}

struct Registry {
    by_name: HashMap<&'static str, Vec<Function>>,
    by_id: HashMap<u32, Function>,
}

static DEFINITIONS: LazyLock<Vec<Definition>> = LazyLock::new(|| {
    let tables = [
        number::TABLE,
        string::TABLE,
        pattern::TABLE,
        time::TABLE,
        json::TABLE,
        json_parts::TABLE,
        number_pattern::TABLE,
        array::TABLE,
        enums::TABLE,
        inet::TABLE,
        uuids::TABLE,
    ];
    let overloads = |&(signatures, code): &(&'static str, Code)| {
        signatures.split("; ").map(move |signature| Definition::parse(signature, code).expect(signature))
    };
    let twins = |own: Definition| {
        let unicode = Definition { id: own.id ^ IN_UNICODE, letters: Some(Letters::Unicode), ..own.clone() };
        [Definition { letters: Some(Letters::Ascii), ..own }, unicode]
    };
    let by_letters = [string::BY_LETTERS, pattern::BY_LETTERS].into_iter().flatten().flat_map(overloads);
    tables.into_iter().flatten().flat_map(overloads).chain(by_letters.flat_map(twins)).collect()
});

static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry { by_name: HashMap::default(), by_id: HashMap::default() };
    for definition in DEFINITIONS.iter() {
        if definition.letters != Some(Letters::Unicode) {
            registry.by_name.entry(definition.name).or_default().push(Function(definition));
        }
        assert!(
            registry.by_id.insert(definition.id, Function(definition)).is_none(),
            "{}",
            definition.signature
        );
    }
    registry
});

impl Definition {
    fn parse(signature: &'static str, code: Code) -> Option<Definition> {
        let slot = |name| match name {
            "T" => Some(Slot::Element),
            "T[]" => Some(Slot::Array),
            "scalar" => Some(Slot::Scalar),
            "any" => Some(Slot::Any),
            "record" => Some(Slot::Record),
            _ => Type::from_name(name).map(Slot::Exact),
        };
        let (name, rest) = signature.split_once('(')?;
        let (params, rest) = rest.split_once(") ")?;
        Some(Definition {
            signature,
            id: signature
                .bytes()
                .fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)),
            name,
            params: params.trim_end_matches("..").split_terminator(", ").map(slot).collect::<Option<_>>()?,
            repeats: params.ends_with(".."),
            result: slot(rest.split(' ').next()?)?,
            lax: rest.contains(" lax"),
            volatile: rest.contains(" volatile"),
            enums: rest.contains(" enums"),
            prints: ["any", "scalar", "record", "T[]"].iter().any(|slot| params.contains(slot))
                && ["text", "json"].iter().any(|result| rest.starts_with(result)),
            code,
            letters: None,
        })
    }

    /// The types that the arguments must take and the result's, if this overload accepts them.
    fn instantiate(&self, args: &[&Type]) -> Option<(Vec<Type>, Type)> {
        if args.len() != self.params.len() && !(self.repeats && args.len() > self.params.len()) {
            return None;
        }
        let slots = || self.params.iter().chain(self.params.last().into_iter().cycle()).zip(args);
        let mut elements = Vec::new();
        for (slot, &arg) in slots().filter(|(_, arg)| ***arg != Type::Unknown) {
            match slot {
                Slot::Element => elements.push(arg),
                Slot::Array => elements.push(arg.element()?),
                _ => {}
            }
        }
        let mut element = common_type(elements.iter().copied(), self.name).ok()?;
        if self.enums && !matches!(element, Type::Enum(_)) {
            return None;
        }
        // The length or scale of the other arguments must not cut or round an untyped one.
        if slots().any(|(slot, arg)| untyped(arg) && matches!(slot, Slot::Element | Slot::Array)) {
            element = element.unlimited();
        }
        let fill = |slot: &Slot, arg: &Type| match slot {
            Slot::Exact(ty) => Some(ty.clone()),
            Slot::Scalar if arg.element().is_some() => None,
            Slot::Scalar | Slot::Any => Some(if *arg == Type::Unknown { Type::Text } else { arg.clone() }),
            Slot::Element => Some(element.clone()),
            Slot::Record => matches!(arg, Type::Record(_)).then(|| arg.clone()),
            Slot::Array => {
                (element.element().is_none() && !elements.is_empty()).then(|| element.clone().array())
            }
        };
        let wanted =
            slots().map(|(slot, arg)| fill(slot, arg).filter(|ty| Coercion::Implicit.allows(arg, ty)));
        Some((wanted.collect::<Option<_>>()?, fill(&self.result, &Type::Unknown)?))
    }
}

/// An overload that a call may use.
pub(crate) struct Match {
    pub function: Function,
    pub params: Vec<Type>,
    pub result: Type,
}

/// Picks an overload as PostgreSQL does: most exact types, then most preferred ones, then a string for
/// each untyped argument, then the type of the other arguments.
pub(crate) fn resolve(name: &str, args: &[&Type]) -> Result<Match> {
    let is_operator = !name.starts_with(|c: char| c.is_alphabetic() || c == '_');
    let known = args.iter().find(|arg| ***arg != Type::Unknown);
    let score = |candidate: &Match| {
        let slots = &candidate.function.0.params;
        let pairs = || args.iter().copied().zip(&candidate.params);
        let declared = |index: &usize| matches!(slots.get(*index).or(slots.last()), Some(Slot::Exact(_)));
        let count = |test: fn(&Type, &Type) -> bool| {
            (0..args.len())
                .filter(declared)
                .filter(|&index| test(args[index], &candidate.params[index]))
                .count()
        };
        let like_known = |ty: &Type| known.is_some_and(|known| known.oid() == ty.oid());
        let alike = pairs().all(|(arg, param)| (untyped(arg) || like_known(arg)) && like_known(param));
        (
            is_operator && alike && !slots.contains(&Slot::Scalar),
            count(|arg, param| arg.oid() == param.oid()),
            count(|arg, param| !untyped(arg) && (arg.oid() == param.oid() || param.is_preferred())),
            count(|arg, param| untyped(arg) && param.is_string()),
            count(|arg, param| untyped(arg) && param.is_preferred()),
            pairs().all(|(arg, param)| {
                !untyped(arg) || known.is_some_and(|ty| Coercion::Implicit.allows(ty, param))
            }),
        )
    };
    let overloads = REGISTRY.by_name.get(name).into_iter().flatten();
    let mut matches: Vec<Match> = overloads
        .filter_map(|&function| {
            function.0.instantiate(args).map(|(params, result)| Match { function, params, result })
        })
        .collect();
    matches.sort_by_cached_key(score);
    match (matches.pop(), matches.last()) {
        (Some(best), next) if next.is_none_or(|next| score(next) < score(&best)) => {
            crate::check_released("function", best.function.0.signature).map(|()| best)
        }
        (None, _) if is_operator => Err(missing::operator(name, args)),
        (None, _) => Err(missing::function(name, args)),
        _ if is_operator => {
            failure(b"42725", format!("operator is not unique: {}", missing::spell_operator(name, args)))
        }
        _ => failure(b"42725", format!("function {} is not unique", missing::spell_function(name, args))),
    }
}

fn untyped(ty: &Type) -> bool {
    *ty == Type::Unknown
}

impl Function {
    /// The signature of every overload.
    pub fn signatures() -> impl Iterator<Item = &'static str> {
        DEFINITIONS
            .iter()
            .filter(|definition| definition.letters != Some(Letters::Unicode))
            .map(|definition| definition.signature)
    }

    /// As SQL spells it: `lower`, `||`, `~~` (LIKE), `extract`.
    pub fn name(self) -> &'static str {
        self.0.name
    }

    /// The same overload for [`Letters::Unicode`], if those make a difference.
    pub(crate) fn in_unicode(self) -> Option<Function> {
        (self.0.letters == Some(Letters::Ascii)).then(|| REGISTRY.by_id[&(self.0.id ^ IN_UNICODE)])
    }

    /// Two calls with the same arguments may differ.
    pub fn is_volatile(self) -> bool {
        self.0.volatile
    }

    pub(crate) fn prints(self) -> bool {
        self.0.prints
    }

    /// Any NULL argument makes the result NULL.
    pub fn is_strict(self) -> bool {
        !self.0.lax
    }

    /// Runs the call `expr`, given its arguments' values.
    pub fn call(self, expr: &Expr, args: &[&Value], context: &Context) -> Result<Value> {
        if self.is_strict() && args.iter().any(|arg| arg.is_null()) {
            return Ok(Value::Null);
        }
        lg_memory::check()?;
        if self.0.prints {
            crate::reserve_text(args.iter().copied().zip(expr.args.iter().map(|arg| &arg.ty)))?;
            if matches!(expr.ty, Type::Json | Type::Jsonb) {
                within_limit(args.iter().copied().map(crate::json::escape_bytes).sum())?;
            }
        }
        let result = (self.0.code)(&Call {
            expr,
            args,
            context,
            name: self.0.name,
            letters: self.0.letters.unwrap_or_default(),
        })?;
        if result.as_str().is_some_and(|text| text.len() > MAX_BYTES) { Err(too_long()) } else { Ok(result) }
    }
}

/// Whether a result of this size may be built.
pub(crate) fn within_limit(bytes: usize) -> Result<()> {
    match bytes {
        _ if bytes <= SMALL_BYTES => Ok(()),
        ..=MAX_BYTES => lg_memory::reserve(bytes),
        _ => Err(too_long()),
    }
}

fn too_long() -> Error {
    error!(LIMIT_EXCEEDED, "a function's result would pass {} MiB", MAX_BYTES >> 20)
}

pub(crate) fn affordable(steps: usize) -> Result<()> {
    match steps {
        ..=MAX_STEPS => Ok(()),
        _ => Err(error!(LIMIT_EXCEEDED, "a search would take more than {MAX_STEPS} comparisons")),
    }
}

fn failure<T>(state: &[u8; 5], message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState(*state), message))
}

/// What a function's code is given.
struct Call<'a> {
    name: &'static str,
    expr: &'a Expr,
    args: &'a [&'a Value],
    context: &'a Context,
    letters: Letters,
}

macro_rules! accessors {
    ($($name:ident -> $output:ty: $pattern:pat => $value:expr,)*) => {
        $(fn $name(&self, index: usize) -> Result<$output> {
            match self.args.get(index).copied() {
                Some($pattern) => Ok($value),
                _ => Err(Error::internal(format!("argument {index} of {} has the wrong type", self.name))),
            }
        })*
    };
}

impl<'a> Call<'a> {
    accessors! {
        int -> i64: Value::Int(n) => *n,
        float -> f64: Value::Float(x) => *x,
        numeric -> &'a BigDecimal: Value::Numeric(number) => number,
        text -> &'a str: Value::Text(text) | Value::Padded(text) => text,
        bytes -> &'a [u8]: Value::Bytes(bytes) => bytes,
        uuid -> &'a [u8]: Value::Uuid(bytes) => bytes,
        date -> i32: Value::Date(days) => *days,
        micros -> i64: Value::Time(micros) | Value::Timestamp(micros) => *micros,
        interval -> Interval: Value::Interval(interval) => *interval,
        array -> &'a [Value]: Value::Array(items) => items,
    }

    fn ty(&self, index: usize) -> &'a Type {
        &self.expr.args[index].ty
    }

    /// An optional last argument.
    fn text_or(&self, index: usize, default: &'a str) -> &'a str {
        self.args.get(index).copied().and_then(Value::as_str).unwrap_or(default)
    }

    fn int_or(&self, index: usize, default: i64) -> i64 {
        self.args.get(index).copied().and_then(Value::as_int).unwrap_or(default)
    }

    /// An argument of any type in its text form, in which a `char(n)` has its padding.
    fn shown(&self, index: usize) -> String {
        self.args[index].to_text(self.ty(index), self.context)
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        self.0.id == other.0.id
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.signature)
    }
}

impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.id.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Function, D::Error> {
        let id = u32::deserialize(deserializer)?;
        REGISTRY
            .by_id
            .get(&id)
            .copied()
            .ok_or_else(|| de::Error::custom("a function that this version lacks"))
    }
}
