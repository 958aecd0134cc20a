//! A feed's lines of JSON (docs/feed.md). Changes are in Debezium's envelope.

use std::fmt::Write;
use std::sync::Arc;

use lg_catalog::{Column, Oid, Shape, type_sql};
use lg_rows::RowChange;
use lg_types::cluster::Timeline;
use lg_types::{Host, Result, Timestamp};
use lg_value::json::{from_value, quote};
use lg_value::{Coercion, Context, Field, Remark, Row, Type, Value, key};

use crate::session::micros_since_1970;

/// A table's shape, with the text that all its lines share.
pub struct Envelope {
    pub shape: Shape,
    names: Vec<String>,
    source: String,
}

pub struct Lines {
    pub text: String,
    /// One moment in the cluster's time, and in milliseconds since 1970.
    now: (Timestamp, i64),
    timeline: Arc<Timeline>,
}

impl Envelope {
    pub fn new(database: &str, oid: Oid, shape: Shape) -> Envelope {
        let (database, schema, table) = (quote(database), quote(&shape.schema), quote(&shape.name));
        Envelope {
            names: shape.columns.iter().map(|column| quote(&column.name)).collect(),
            source: format!(
                r#""connector":"leasegrid","db":{database},"schema":{schema},"table":{table},"oid":{oid}"#
            ),
            shape,
        }
    }
}

/// As `to_json` has it under the default settings, but on one line.
fn json(value: &Value, ty: &Type) -> String {
    let text = from_value(value, ty, &Context::default());
    if text.contains(['\n', '\r']) { text.replace(['\n', '\r'], " ") } else { text }
}

/// SQL's text for a value that is JSON's null, or an array with one, since [`json`] shows NULL in the same way.
fn text_if_json_null(value: &Value, ty: &Type) -> Option<String> {
    let is_null = |value: &Value| value.as_str().is_some_and(|text| text.trim() == "null");
    let has_null = matches!(ty.element().unwrap_or(ty), Type::Json | Type::Jsonb)
        && if let Value::Array(items) = value { items.iter().any(is_null) } else { is_null(value) };
    has_null.then(|| quote(&value.to_text(ty, &Context::default())))
}

/// A key's value, in the one spelling of all that equal it. A deletion knows only the encoded key, in which
/// 1.50 is 1.5 and 24 hours are a day, and a reader must find the row by that text.
fn key_json(value: &Value, ty: &Type) -> Result<String> {
    let plainest = key::decode(&key::encode([value]))?.swap_remove(0);
    Ok(json(&plainest.cast(ty, ty, Coercion::Assignment, &Context::default())?, ty))
}

impl Lines {
    pub fn new(host: &Host) -> Lines {
        Lines {
            text: String::new(),
            now: (host.clock.now(), micros_since_1970() / 1000),
            timeline: host.timeline(),
        }
    }

    pub fn snapshot_row(&mut self, of: &Envelope, row: &Row, at: Timestamp) -> Result<()> {
        self.new_row(of, "r", row).map(|()| self.end_event(of, at, true))
    }

    pub fn change(
        &mut self,
        of: &Envelope,
        mut change: RowChange,
        at: Timestamp,
        shows_transient: bool,
    ) -> Result<()> {
        if shows_transient
            && (Remark::of(&change.row), change.had_row) == (Some(Remark::Transient), Some(false))
            && let Some(row) = Remark::row(change.row.take())
        {
            self.new_row(of, "c", &row)?;
            self.end_event(of, at, false);
            change.had_row = Some(true);
        }
        match (&Remark::strip(change.row), change.had_row) {
            // Its transaction inserted it too.
            (None, Some(false)) => return Ok(()),
            (None, _) => {
                let member = |(&nth, value): (&usize, Value)| {
                    Ok(format!("{}:{}", of.names[nth], key_json(&value, &of.shape.columns[nth].ty)?))
                };
                let values = of.shape.key.iter().zip(key::decode(&change.position.key)?);
                let key = values.map(member).collect::<Result<Vec<_>>>()?;
                let _ = write!(self.text, r#"{{"op":"d","before":{{{}}},"after":null"#, key.join(","));
            }
            (Some(row), Some(false)) => self.new_row(of, "c", row)?,
            (Some(row), _) => self.new_row(of, "u", row)?,
        }
        self.end_event(of, at, false);
        Ok(())
    }

    pub fn new_shape(&mut self, old: &Envelope, new: &Envelope, at: Timestamp) {
        let (a, b) = (&old.shape, &new.shape);
        if a.storage != b.storage {
            self.text += r#"{"op":"t","before":null,"after":null"#;
            self.end_event(old, at, false);
        }
        if (&a.schema, &a.name, &a.columns, &a.key) != (&b.schema, &b.name, &b.columns, &b.key) {
            self.definition(new, at);
        }
    }

    pub fn definition(&mut self, of: &Envelope, at: Timestamp) {
        let shown = of.shape.columns.iter().enumerate().filter(|(_, column)| !column.hidden);
        let columns = shown.map(|(id, column)| {
            let (name, ty, missing) =
                (&of.names[id], quote(&type_sql(&column.ty)), json(&column.missing, &column.ty));
            let labels = column.ty.enumeration().map_or(String::new(), |own| {
                let labels = Vec::from_iter(own.labels.names().map(quote));
                format!(r#","labels":[{}]"#, labels.join(","))
            });
            let text = text_if_json_null(&column.missing, &column.ty);
            let text = text.map_or(String::new(), |text| format!(r#","missing_as_text":{text}"#));
            format!(r#"{{"id":{id},"name":{name},"type":{ty},"missing":{missing}{text}{labels}}}"#)
        });
        let columns = Vec::from_iter(columns).join(",");
        let key = Vec::from_iter(of.shape.key.iter().map(|&column| &*of.names[column])).join(",");
        let _ = write!(self.text, r#"{{"definition":{{"columns":[{columns}],"key":[{key}]}}"#);
        self.end_event(of, at, false);
    }

    pub fn mark(
        &mut self,
        resolved: Option<Timestamp>,
        is_caught_up: bool,
        latest: Option<Timestamp>,
        cursor: &str,
    ) {
        let latest =
            latest.filter(|_| !is_caught_up).map_or(String::new(), |at| format!(r#""latest":"{at}","#));
        let resolved = resolved.map_or(String::new(), |at| format!(r#""resolved":"{at}","#));
        let _ = write!(self.text, r#"{{{resolved}"caught_up":{is_caught_up},{latest}"cursor":"{cursor}"}}"#);
    }

    fn new_row(&mut self, of: &Envelope, op: &str, row: &Row) -> Result<()> {
        self.text.extend([r#"{"op":""#, op, r#"","before":null,"after":{"#]);
        let (mut fields, mut comma, mut respelt, mut texts) = (row.fields()?, "", Vec::new(), Vec::new());
        for (nth, Column { ty, missing, hidden, .. }) in of.shape.columns.iter().enumerate() {
            let (name, field) = (&of.names[nth], fields.next().transpose()?);
            if !hidden {
                self.text.extend([std::mem::replace(&mut comma, ","), name, ":"]);
                let value = match field {
                    Some(field) if self.plain_field(field, ty) => continue,
                    Some(field) => field.value()?.into(),
                    None => missing.clone(),
                };
                let stored = json(&value, ty);
                if of.shape.key.contains(&nth) {
                    let shown = key_json(&value, ty)?;
                    self.text += &shown;
                    respelt.extend((shown != stored).then(|| format!("{name}:{stored}")));
                } else {
                    self.text += &stored;
                }
                texts.extend(text_if_json_null(&value, ty).map(|text| format!("{name}:{text}")));
            }
        }
        self.text.push('}');
        for (member, columns) in [("as_stored", respelt), ("as_text", texts)] {
            if !columns.is_empty() {
                let _ = write!(self.text, r#","{member}":{{{}}}"#, columns.join(","));
            }
        }
        Ok(())
    }

    /// One core shows all of a feed, so the commonest values skip their copies. Returns whether this was one.
    fn plain_field(&mut self, field: Field, ty: &Type) -> bool {
        let is_plain =
            |text: &&str| text.bytes().fold(true, |all, byte| all & !matches!(byte, ..b' ' | b'"' | b'\\'));
        match ty {
            Type::Text | Type::Varchar(_) if let Some(text) = field.as_str().filter(is_plain) => {
                self.text.extend(["\"", text, "\""])
            }
            Type::Int2 | Type::Int4 | Type::Int8 if let Some(number) = field.as_i64() => {
                _ = write!(self.text, "{number}")
            }
            _ => return false,
        }
        true
    }

    /// Times are strings, since many readers of JSON round numbers of that size.
    fn end_event(&mut self, Envelope { source, .. }: &Envelope, at: Timestamp, is_snapshot: bool) {
        let (clock, now) = self.now;
        let then = now - self.timeline.between(at, clock).as_millis() as i64;
        let _ = writeln!(
            self.text,
            r#","source":{{{source},"snapshot":"{is_snapshot}","commit":"{at}","ts_ms":{then}}},"ts_ms":{now}}}"#
        );
    }

    pub fn set_time(&mut self, host: &Host) {
        *self = Lines { text: std::mem::take(&mut self.text), ..Lines::new(host) };
    }
}
