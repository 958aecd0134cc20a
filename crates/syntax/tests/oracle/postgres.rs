//! PostgreSQL's parser, and a way to read its trees that overlooks nothing.

use std::ffi::{CStr, CString, c_char, c_int};

use serde_json::{Map, Value};

#[repr(C)]
struct Failure {
    message: *const c_char,
    function: *const c_char,
    file: *const c_char,
    line: c_int,
    position: c_int,
}

#[repr(C)]
struct Parsed {
    tree: *const c_char,
    warnings: *const c_char,
    failure: *const Failure,
}

// The crate links these, but offers neither an error's position nor the tree as JSON, which omits defaults.
unsafe extern "C" {
    fn pg_query_parse(text: *const c_char) -> Parsed;
    fn pg_query_free_parse_result(parsed: Parsed);
}

/// The statements of `text`, or a message and its position.
pub fn parse(text: &str) -> Result<Vec<Node>, (String, u32)> {
    let text = CString::new(text).unwrap();
    // SAFETY: the structs start as pg_query.h declares them, and are read before they are freed.
    let result = unsafe {
        let parsed = pg_query_parse(text.as_ptr());
        let result = match parsed.failure.as_ref() {
            Some(failure) => {
                Err((CStr::from_ptr(failure.message).to_string_lossy().into(), failure.position as u32))
            }
            None => Ok(serde_json::from_slice(CStr::from_ptr(parsed.tree).to_bytes()).unwrap()),
        };
        pg_query_free_parse_result(parsed);
        result
    };
    let statements = |mut tree: Value| tree["stmts"].take().as_array().cloned().unwrap();
    result.map(|tree| statements(tree).into_iter().map(|mut raw| Node::new(raw["stmt"].take())).collect())
}

pub fn keywords() -> Vec<String> {
    use pg_query::protobuf::Token;
    let tokens = (Token::AbortP as i32..=Token::Zone as i32).map(|token| Token::try_from(token).unwrap());
    tokens.map(|token| token.as_str_name().trim_end_matches("_P").to_lowercase()).collect()
}

/// Names a part of PostgreSQL's tree that ours has no place for.
pub type Read<T> = Result<T, String>;

/// Each field is removed as it is read.
#[derive(Clone, Debug, Default)]
pub struct Node {
    /// Empty where the field that holds it leaves no choice.
    kind: String,
    fields: Map<String, Value>,
}

impl Node {
    fn new(value: Value) -> Node {
        let Value::Object(fields) = value else { panic!("{value} is no node") };
        match fields.iter().next() {
            Some((kind, inner)) if kind.starts_with(char::is_uppercase) => {
                Node { kind: kind.clone(), fields: inner.as_object().cloned().unwrap() }
            }
            _ => Node { kind: String::new(), fields },
        }
    }

    /// Fails if `reader` leaves a field unread.
    pub fn read<T>(mut self, reader: impl FnOnce(&mut Node) -> Read<T>) -> Read<T> {
        let read = reader(&mut self)?;
        let is_place =
            |field: &str| ["location", "list_start", "list_end"].iter().any(|end| field.ends_with(end));
        match self.fields.iter().find(|(field, _)| !is_place(field)) {
            Some((field, value)) => Err(format!("{}.{field} = {value}", self.kind)),
            None => Ok(read),
        }
    }

    pub fn kind(&self) -> String {
        self.kind.clone()
    }

    pub fn unknown<T>(&self) -> Read<T> {
        Err(format!("{self:?}"))
    }

    pub fn has(&self, field: &str) -> bool {
        self.fields.contains_key(field)
    }

    /// For fields that cannot change a result.
    pub fn skip(&mut self, fields: &[&str]) {
        fields.iter().for_each(|field| _ = self.fields.remove(*field));
    }

    /// Reads `field` only if it has this value.
    pub fn is(&mut self, field: &str, value: impl Into<Value>) -> bool {
        self.fields.get(field) == Some(&value.into()) && self.fields.remove(field).is_some()
    }

    pub fn flag(&mut self, field: &str) -> bool {
        self.fields.remove(field) == Some(true.into())
    }

    pub fn number(&mut self, field: &str) -> i64 {
        self.fields.remove(field).map_or(0, |number| number.as_i64().unwrap())
    }

    pub fn optional_text(&mut self, field: &str) -> Option<String> {
        self.fields.remove(field).map(|text| text.as_str().unwrap().into())
    }

    pub fn text(&mut self, field: &str) -> String {
        self.optional_text(field).unwrap_or_default()
    }

    pub fn node(&mut self, field: &str) -> Option<Node> {
        self.fields.remove(field).map(Node::new)
    }

    pub fn nodes(&mut self, field: &str) -> Vec<Node> {
        let items = self.fields.remove(field).map(|list| list.as_array().cloned().unwrap());
        items.into_iter().flatten().map(Node::new).collect()
    }

    pub fn optional<T>(&mut self, field: &str, reader: impl FnOnce(&mut Node) -> Read<T>) -> Read<Option<T>> {
        self.node(field).map(|node| node.read(reader)).transpose()
    }

    pub fn one<T>(&mut self, field: &str, reader: impl FnOnce(&mut Node) -> Read<T>) -> Read<T> {
        self.optional(field, reader)?.ok_or_else(|| format!("{} without {field}", self.kind))
    }

    pub fn all<T>(&mut self, field: &str, mut reader: impl FnMut(&mut Node) -> Read<T>) -> Read<Vec<T>> {
        self.nodes(field).into_iter().map(|node| node.read(&mut reader)).collect()
    }

    pub fn texts(&mut self, field: &str) -> Read<Vec<String>> {
        self.all(field, |node| Ok(node.text("sval")))
    }
}
