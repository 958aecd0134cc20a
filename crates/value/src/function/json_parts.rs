//! Functions that take a `json` or `jsonb` apart, or print it anew.

use lg_types::Result;

use super::{Call, Table, failure, within_limit};
use crate::json::{Json, Members, as_text, quote};
use crate::{Type, Value};

pub const TABLE: Table = &[
    // The binder makes rows of these arrays. Those of `json_members` have a record of a key and a value.
    (
        "json_items(json) json[]; json_items(jsonb) jsonb[]; json_item_texts(json) text[]; json_item_texts(jsonb) text[]",
        |c| {
            each(c, '[', |_, item| {
                // As `text[]`, for a column of `json_to_record`, `null` is NULL.
                let is_null = item == "null" && c.expr.ty.holds(&Type::Text);
                if c.name == "json_items" && !is_null { Ok(item.into()) } else { as_text(item) }
            })
        },
    ),
    ("json_keys(json) text[]; json_keys(jsonb) text[]", |c| each(c, '{', |key, _| Ok(key.into()))),
    (
        "json_members(json) text[]; json_members(jsonb) text[]; json_member_texts(json) text[]; json_member_texts(jsonb) text[]",
        |c| {
            each(c, '{', |key, value| {
                Ok(vec![key.into(), if c.name == "json_members" { value.into() } else { as_text(value)? }]
                    .into())
            })
        },
    ),
    // A column of `json_to_record`, in which `null` is NULL.
    ("json_column(json, text) json; json_column(jsonb, text) jsonb", |c| {
        let found = parts(c, '{')?.into_iter().rfind(|(key, _)| key.as_deref() == c.args[1].as_str());
        Ok(found.map(|(_, value)| value).filter(|value| *value != "null").into())
    }),
    ("jsonb_order(jsonb) bytea", |c| Ok(Value::Bytes(Json::parse(c.text(0)?)?.sort_key()))),
    ("json_strip_nulls(json) json; jsonb_strip_nulls(jsonb) jsonb", |c| {
        let text = without_nulls(c.text(0)?.trim_ascii())?;
        if c.expr.ty == Type::Jsonb { Json::parse(&text).map(Value::from) } else { Ok(text.into()) }
    }),
    ("jsonb_pretty(jsonb) text", |c| {
        let mut out = String::new();
        indent(c.text(0)?, "\n", &mut out).map(|()| out.into())
    }),
];

/// Those of the first argument, which must be an array or else an object, as its `bracket` tells.
fn parts<'a>(call: &Call<'a>, bracket: char) -> Result<Vec<(Option<String>, &'a str)>> {
    let document = call.text(0)?.trim_ascii();
    if !document.starts_with(bracket) {
        let wanted = if bracket == '[' { "array" } else { "object" };
        return failure(
            b"22023",
            format!("expected a JSON {wanted}, and not a JSON {}", Json::outline(document)?.kind()),
        );
    }
    Members::listed(document)
}

fn each(call: &Call, bracket: char, item: impl Fn(Option<String>, &str) -> Result<Value>) -> Result<Value> {
    parts(call, bracket)?
        .into_iter()
        .map(|(key, value)| item(key, value))
        .collect::<Result<_>>()
        .map(Value::Array)
}

/// `None` for a scalar.
fn brackets(document: &str) -> Option<(char, char)> {
    [('[', ']'), ('{', '}')].into_iter().find(|(open, _)| document.starts_with(*open))
}

fn without_nulls(document: &str) -> Result<String> {
    let Some((open, close)) = brackets(document) else {
        return if document.starts_with('"') {
            Ok(quote(&as_text(document)?.to_string()))
        } else {
            Ok(document.into())
        };
    };
    let kept =
        Members::listed(document)?.into_iter().filter(|(key, value)| key.is_none() || *value != "null");
    let kept = kept
        .map(|(key, value)| Ok(key.map_or(String::new(), |key| quote(&key) + ":") + &without_nulls(value)?));
    Ok(format!("{open}{}{close}", kept.collect::<Result<Vec<_>>>()?.join(",")))
}

/// `margin` starts a new line at the document's own depth.
fn indent(document: &str, margin: &str, out: &mut String) -> Result<()> {
    let Some((open, close)) = brackets(document) else {
        out.push_str(document);
        return within_limit(out.len());
    };
    let inner = format!("{margin}    ");
    out.push(open);
    for (at, (key, value)) in Members::listed(document)?.into_iter().enumerate() {
        out.extend([if at == 0 { "" } else { "," }, &inner]);
        out.extend(key.map(|key| quote(&key) + ": "));
        indent(value, &inner, out)?;
    }
    out.extend(margin.chars().chain([close]));
    within_limit(out.len())
}
