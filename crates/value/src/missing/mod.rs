//! The error for a name that we lack: `0A000` if PostgreSQL has it, and else the code of a mistake.
//!
//! Each line of `postgresql.txt` is a kind, a name, and for some kinds a list: overloads, columns, names of arguments, a cast's targets,
//! or a keyword's category.

use std::sync::LazyLock;

use lg_types::{Error, HashMap, error};

use crate::typing::common_type;
use crate::{Coercion, Type};

static FACTS: LazyLock<HashMap<(&str, &str), &str>> = LazyLock::new(|| {
    let fact = |line: &'static str| {
        let (kind, rest) = line.split_once(' ')?;
        let (name, list) = rest.split_once(' ').unwrap_or((rest, ""));
        Some(((kind, name), list))
    };
    include_str!("postgresql.txt").lines().filter_map(fact).collect()
});

fn has(kind: &str, name: &str) -> bool {
    FACTS.contains_key(&(kind, name))
}

fn listed(kind: &str, name: &str) -> impl Iterator<Item = &'static str> + use<> {
    FACTS.get_key_value(&(kind, name)).map(|(_, list)| list.split(' ')).into_iter().flatten()
}

/// For a function of any sort: also an aggregate, a window function or one that returns a set.
pub fn function(name: &str, args: &[&Type]) -> Error {
    let call = spell_function(name, args);
    // A type's name with one argument is a cast.
    match is_callable(name, args) || args.len() == 1 && has("type", name) && is_castable(args[0], name) {
        true => Error::unsupported(format_args!("the function {call}")),
        false => no_function(name, args),
    }
}

/// For a call that is a mistake in PostgreSQL too.
pub fn no_function(name: &str, args: &[&Type]) -> Error {
    error!(UNDEFINED_FUNCTION, "function {} does not exist", spell_function(name, args))
}

pub fn argument(function: &str, name: &str) -> Error {
    match listed("arguments", function).any(|known| known == name) {
        true => Error::unsupported(format_args!("naming the argument {name} of {function}")),
        false => error!(UNDEFINED_FUNCTION, "function {function} has no argument named {name}"),
    }
}

pub fn operator(symbol: &str, args: &[&Type]) -> Error {
    let call = spell_operator(symbol, args);
    match is_callable(symbol, args) {
        true => Error::unsupported(format_args!("the operator {call}")),
        false => error!(UNDEFINED_FUNCTION, "operator does not exist: {call}"),
    }
}

/// Whether PostgreSQL has this type built in. `name` is as the catalog has it: `timetz`, `_cidr`.
pub fn is_type(name: &str) -> bool {
    has("type", name.strip_prefix('_').unwrap_or(name))
}

pub fn is_function(name: &str) -> bool {
    has("call", name)
}

pub fn data_type(name: &str) -> Error {
    match is_type(name) {
        true => Error::unsupported(format_args!("the type {name}")),
        false => error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
    }
}

/// `name` has its schema if that is `information_schema`.
pub fn relation(name: &str) -> Error {
    match has("relation", name.strip_prefix("pg_catalog.").unwrap_or(name)) {
        true => Error::unsupported(format_args!("the catalog {name}")),
        false => error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"),
    }
}

/// The error if PostgreSQL's catalog `relation`, named with its schema, has this column.
pub fn column(relation: &str, name: &str) -> Option<Error> {
    let mut columns = listed("relation", relation.strip_prefix("pg_catalog.").unwrap_or(relation));
    columns
        .any(|own| own == name)
        .then(|| Error::unsupported(format_args!("the column {name} of {relation}")))
}

pub fn setting(name: &str) -> Error {
    match has("setting", &name.to_ascii_lowercase()) {
        true => Error::unsupported(format_args!("the setting \"{name}\"")),
        false => error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\""),
    }
}

/// PostgreSQL's keywords in order, each with the letter of its category and whether it can be an alias without `AS`.
pub fn keywords() -> Vec<(&'static str, &'static str, bool)> {
    let of_kind = FACTS.iter().filter(|((kind, _), _)| *kind == "keyword");
    let mut all = Vec::from_iter(of_kind.map(|((_, word), list)| (*word, &list[..1], list.len() == 1)));
    all.sort();
    all
}

/// Whether PostgreSQL's `pg_cast` has this pair. Casts through text and between arrays need no entry there.
pub fn is_listed_cast(from: &Type, to: &Type) -> bool {
    listed("cast", from.name()).chain(listed("implicit", from.name())).any(|target| target == to.name())
}

pub(crate) fn cast(from: &Type, to: &Type) -> Error {
    let (from, to) = (from.base(), to.base());
    match from.element().is_some() == to.element().is_some() && is_castable(&from, to.name()) {
        true => Error::unsupported(format_args!("a cast from {from} to {to}")),
        false => error!(CANNOT_COERCE, "cannot cast type {from} to {to}"),
    }
}

pub(crate) fn is_zone_abbreviation(name: &str) -> bool {
    has("zone", &name.to_ascii_lowercase())
}

pub(crate) fn spell_function(name: &str, args: &[&Type]) -> String {
    format!("{name}({})", args.iter().map(|ty| ty.base().to_string()).collect::<Vec<_>>().join(", "))
}

pub(crate) fn spell_operator(symbol: &str, args: &[&Type]) -> String {
    let mut words: Vec<String> = args.iter().map(|ty| ty.base().to_string()).collect();
    words.insert(usize::from(args.len() > 1), symbol.into());
    words.join(" ")
}

fn is_castable(from: &Type, to: &str) -> bool {
    let mut targets = listed("cast", from.name()).chain(listed("implicit", from.name()));
    from.is_string() || *from == Type::Unknown || targets.any(|target| target == to)
}

fn is_callable(name: &str, args: &[&Type]) -> bool {
    listed("call", name).any(|overload| {
        let repeats = overload.ends_with("..)");
        let params: Vec<&str> = overload.trim_matches(['(', ')', '.']).split_terminator(',').collect();
        let pairs = || {
            let all = params.iter().chain(params.last().into_iter().cycle()).zip(args);
            all.filter(|(_, arg)| ***arg != Type::Unknown)
        };
        let generic = pairs().filter(|(param, _)| param.starts_with("any") && **param != "any");
        let elements = generic.map(|(_, &arg)| arg.element().unwrap_or(arg));
        (args.len() == params.len() || repeats && args.len() > params.len())
            && pairs().all(|(param, arg)| accepts(param, arg))
            && common_type(elements, name).is_ok()
    })
}

fn accepts(param: &str, arg: &Type) -> bool {
    let is_array = arg.element().is_some();
    match param {
        "any" | "anyelement" | "anycompatible" => true,
        "anyarray" | "anycompatiblearray" => is_array,
        "anynonarray" | "anycompatiblenonarray" => !is_array,
        "anyenum" => matches!(arg, Type::Enum(_)),
        "record" => matches!(arg, Type::Record(_)),
        _ => {
            Type::from_name(param).is_some_and(|param| Coercion::Implicit.allows(arg, &param))
                || !is_array && listed("implicit", arg.name()).any(|target| target == param)
        }
    }
}
