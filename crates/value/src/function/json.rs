//! Functions of `json` and `jsonb`.

use lg_types::{HashSet, Result};

use super::{Call, Table, affordable, failure};
use crate::json::{Json, Members, Read, as_text, from_value, quote};
use crate::{Type, Value};

pub const TABLE: Table = &[
    ("->(json, text) json; ->(json, int4) json; ->(jsonb, text) jsonb; ->(jsonb, int4) jsonb", |c| {
        follow(c, c.args[1..].iter().copied(), false)
    }),
    ("->>(json, text) text; ->>(json, int4) text; ->>(jsonb, text) text; ->>(jsonb, int4) text", |c| {
        follow(c, c.args[1..].iter().copied(), false)
    }),
    (
        "#>(json, text[]) json; #>(jsonb, text[]) jsonb; #>>(json, text[]) text; #>>(jsonb, text[]) text",
        |c| follow(c, c.array(1)?.iter(), true),
    ),
    (
        "json_extract_path(json, text..) json; jsonb_extract_path(jsonb, text..) jsonb; json_extract_path_text(json, text..) text; jsonb_extract_path_text(jsonb, text..) text",
        |c| follow(c, c.args[1..].iter().copied(), true),
    ),
    ("subscript(jsonb, text) jsonb; subscript(jsonb, int4) jsonb", |c| {
        follow(c, [c.shown(1).into()].iter(), true)
    }),
    ("comparable(T) T", |c| Ok(c.args[0].comparable(c.ty(0)).into_owned())),
    ("@>(jsonb, jsonb) bool", |c| contains(c, 0, 1)),
    ("<@(jsonb, jsonb) bool", |c| contains(c, 1, 0)),
    ("?(jsonb, text) bool; jsonb_exists(jsonb, text) bool", |c| {
        Ok(has_name(&*tree(c, 0)?)(c.text(1)?).into())
    }),
    ("?|(jsonb, text[]) bool; ?&(jsonb, text[]) bool", |c| {
        let json = tree(c, 0)?;
        let mut found = c.array(1)?.iter().filter_map(Value::as_str).map(has_name(&json));
        Ok(if c.name == "?|" { found.any(|found| found) } else { found.all(|found| found) }.into())
    }),
    ("||(jsonb, jsonb) jsonb", |c| {
        Ok(match (parsed(c, 0)?, parsed(c, 1)?) {
            (Json::Object(a), Json::Object(b)) => Json::Object(a.into_iter().chain(b).collect()),
            (a, b) => Json::Array([items(a), items(b)].concat()),
        }
        .into())
    }),
    ("-(jsonb, text) jsonb; -(jsonb, int4) jsonb; -(jsonb, text[]) jsonb", remove),
    ("jsonb_set(jsonb, text[], jsonb) jsonb; jsonb_set(jsonb, text[], jsonb, bool) jsonb", |c| {
        let mut json = parsed(c, 0)?;
        if !matches!(json, Json::Array(_) | Json::Object(_)) {
            return failure(b"22023", "cannot set path in scalar");
        }
        let create = c.args.get(3) != Some(&&Value::Bool(false));
        if create || !matches!(c.text(0)?, "[]" | "{}") {
            set(&mut json, c.array(1)?, parsed(c, 2)?, create)?;
        }
        Ok(json.into())
    }),
    ("json_typeof(json) text; jsonb_typeof(jsonb) text", |c| Ok(outline(c)?.0.kind().into())),
    ("json_array_length(json) int4; jsonb_array_length(jsonb) int4", |c| match &outline(c)?.0 {
        Json::Array(items) => Ok((items.len() as i64).into()),
        _ => failure(b"22023", "cannot get array length of a non-array"),
    }),
    ("to_json(any) json; to_jsonb(any) jsonb; array_to_json(T[]) json; row_to_json(record) json", |c| {
        built(c, argument(c, 0))
    }),
    (
        "json_build_array() json; json_build_array(any..) json lax; jsonb_build_array() jsonb; jsonb_build_array(any..) jsonb lax",
        |c| {
            built(
                c,
                format!(
                    "[{}]",
                    (0..c.args.len()).map(|index| argument(c, index)).collect::<Vec<_>>().join(", ")
                ),
            )
        },
    ),
    (
        "json_build_object() json; json_build_object(any..) json lax; jsonb_build_object() jsonb; jsonb_build_object(any..) jsonb lax",
        |c| {
            let member = |index: usize| match c.args.get(index + 1) {
                None => failure(b"22023", "argument list must have even number of elements"),
                Some(_) if c.args[index].is_null() => failure(
                    if c.expr.ty == Type::Jsonb { b"22023" } else { b"22004" },
                    "null value not allowed for object key",
                ),
                Some(_)
                    if matches!(c.ty(index), Type::Array(_) | Type::Record(_) | Type::Json | Type::Jsonb) =>
                {
                    failure(b"22023", "key value must be scalar, not array, composite, or json")
                }
                Some(_) => {
                    let key = argument(c, index);
                    let key = if key.starts_with('"') { key } else { quote(&key) };
                    Ok(format!("{key} : {}", argument(c, index + 1)))
                }
            };
            built(
                c,
                format!(
                    "{{{}}}",
                    (0..c.args.len()).step_by(2).map(member).collect::<Result<Vec<_>>>()?.join(", ")
                ),
            )
        },
    ),
];

fn parsed(call: &Call, index: usize) -> Result<Json> {
    Json::parse(call.text(index)?)
}

fn tree(call: &Call, index: usize) -> Result<Read<Json>> {
    Read::new(call.text(index)?, Json::parse)
}

struct Outline(Json);

fn outline(call: &Call) -> Result<Read<Outline>> {
    Read::new(call.text(0)?, |text| Json::outline(text).map(Outline))
}

fn argument(call: &Call, index: usize) -> String {
    from_value(call.args[index], call.ty(index), call.context)
}

fn built(call: &Call, text: String) -> Result<Value> {
    if call.expr.ty == Type::Jsonb { Json::parse(&text).map(Value::from) } else { Ok(text.into()) }
}

fn items(json: Json) -> Vec<Json> {
    match json {
        Json::Array(items) => items,
        other => vec![other],
    }
}

/// Negative indexes count from the end.
fn position(index: i64, length: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + length as i64 } else { index }).ok().filter(|&at| at < length)
}

/// In a path, text may also be an array's index. Where a `json` repeats a key, the last that has the whole path counts.
fn follow<'a>(call: &Call, steps: impl ExactSizeIterator<Item = &'a Value>, is_path: bool) -> Result<Value> {
    let mut reached = vec![call.text(0)?];
    if steps.len() == 0 {
        Members::of(reached[0])?;
    }
    for step in steps {
        let index =
            step.as_int().or_else(|| step.as_str().filter(|_| is_path)?.trim_ascii_start().parse().ok());
        for document in std::mem::take(&mut reached) {
            let members = Read::new(document, Members::of)?;
            let at = |length| index.and_then(|index| position(index, length));
            let item = at(members.items.len()).map(|at| &members.items[at]);
            let named = step.as_str().into_iter().flat_map(|name| members.named(name));
            reached.extend(named.chain(item).map(|place| &document[place.clone()]));
            // PostgreSQL holds a jsonb scalar as an array of one.
            if !is_path && *call.ty(0) == Type::Jsonb && !document.starts_with(['[', '{']) {
                reached.extend(at(1).map(|_| document));
            }
        }
    }
    let Some(document) = reached.pop() else { return Ok(Value::Null) };
    if call.expr.ty == Type::Text { as_text(document) } else { Ok(document.into()) }
}

/// At the top only, an array also contains a bare scalar.
fn contains(call: &Call, outer: usize, inner: usize) -> Result<Value> {
    // Counting is worth it only if both are long.
    if affordable(call.text(outer)?.len() * call.text(inner)?.len()).is_err() {
        let parts = |index| call.text(index).map(|text| text.matches(',').count());
        affordable(parts(outer)? * parts(inner)?)?;
    }
    let (outer, inner) = (tree(call, outer)?, tree(call, inner)?);
    Ok(Value::Bool(match (&*outer, &*inner) {
        (_, Json::Object(_) | Json::Array(_)) => outer.contains(&inner),
        (Json::Array(items), scalar) => items.contains(scalar),
        (outer, scalar) => outer == scalar,
    }))
}

/// Tests for an object's keys, or for the strings at the top of anything else.
fn has_name(json: &Json) -> impl Fn(&str) -> bool {
    let items = if let Json::Array(items) = json { items } else { std::slice::from_ref(json) };
    let strings: HashSet<_> = items
        .iter()
        .filter_map(|item| if let Json::String(text) = item { Some(text.as_str()) } else { None })
        .collect();
    move |name| match json {
        Json::Object(members) => members.contains_key(&name.to_owned().into()),
        _ => strings.contains(name),
    }
}

fn remove(call: &Call) -> Result<Value> {
    let names = call.args[1].as_array().unwrap_or(std::slice::from_ref(call.args[1]));
    let names: HashSet<_> = names.iter().filter_map(Value::as_str).collect();
    let listed = |name: &str| names.contains(name);
    let mut json = parsed(call, 0)?;
    match (&mut json, call.args[1].as_int()) {
        (Json::Object(members), None) => members.retain(|name, _| !listed(&name.1)),
        (Json::Array(items), None) => {
            items.retain(|item| !matches!(item, Json::String(text) if listed(text)))
        }
        (Json::Array(items), Some(index)) => drop(position(index, items.len()).map(|at| items.remove(at))),
        (other, _) => return failure(b"22023", format!("cannot delete that from a jsonb {}", other.kind())),
    }
    Ok(json.into())
}

fn set(json: &mut Json, path: &[Value], new: Json, create: bool) -> Result<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let Some(step) = step.as_str() else { return failure(b"22004", "a path element is null") };
    let adds = create && rest.is_empty();
    let child = match json {
        Json::Object(members) if adds => Some(members.entry(step.to_string().into()).or_insert(Json::Null)),
        Json::Object(members) => members.get_mut(&step.to_string().into()),
        Json::Array(items) => {
            let Ok(index) = step.trim_ascii_start().parse::<i32>() else {
                return failure(b"22P02", format!("path element \"{step}\" is not an integer"));
            };
            match position(index.into(), items.len()) {
                None if adds => Some(items.insert_mut(if index < 0 { 0 } else { items.len() }, Json::Null)),
                at => at.map(|at| &mut items[at]),
            }
        }
        _ => None,
    };
    match child {
        Some(child) if rest.is_empty() => *child = new,
        Some(child) => set(child, rest, new, create)?,
        None => {}
    }
    Ok(())
}
