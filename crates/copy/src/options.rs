//! A COPY statement's options, checked against each other and against its columns.

use lg_types::{Error, Result, SqlState, error};
use lg_value::{Context, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    From,
    To,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Header {
    Absent,
    Present,
    /// Must name the columns, in order.
    Match,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub format: Format,
    pub(crate) columns: Vec<Column>,
    pub(crate) delimiter: u8,
    pub(crate) quote: u8,
    pub(crate) escape: u8,
    pub(crate) null: String,
    pub(crate) header: Header,
}

#[derive(Clone, Debug)]
pub(crate) struct Column {
    pub name: String,
    pub ty: Type,
    pub force_quote: bool,
    pub force_null: bool,
    pub force_not_null: bool,
}

impl Options {
    /// Each option is a name in lower case with its argument: nothing, one value, or columns (`*` for all).
    pub fn new(
        given: &[(String, Vec<String>)],
        columns: &[(String, Type)],
        direction: Direction,
    ) -> Result<Options> {
        let argument =
            |name: &str| given.iter().find(|(given, _)| given == name).map(|(_, values)| values.concat());
        let format = match argument("format").map(|format| format.to_ascii_lowercase()).as_deref() {
            None | Some("text") => Format::Text,
            Some("csv") => Format::Csv,
            Some("binary") => Format::Binary,
            Some(other) => {
                return Err(error!(INVALID_PARAMETER_VALUE, "COPY format \"{other}\" not recognized"));
            }
        };
        let column = |(name, ty): &(String, Type)| Column {
            name: name.clone(),
            ty: ty.clone(),
            force_quote: false,
            force_null: false,
            force_not_null: false,
        };
        let (delimiter, null) = if format == Format::Csv { (b',', "") } else { (b'\t', "\\N") };
        let quote = argument("quote").map_or(Ok(b'"'), |quote| one_byte("quote", &quote))?;
        let columns = columns.iter().map(column).collect();
        let mut options = Options {
            format,
            columns,
            delimiter,
            quote,
            escape: quote,
            null: null.into(),
            header: Header::Absent,
        };
        for (index, (name, values)) in given.iter().enumerate() {
            if given[..index].iter().any(|(earlier, _)| earlier == name) {
                return Err(error!(SYNTAX_ERROR, "conflicting or redundant options"));
            }
            options.set(name, values, direction)?;
        }
        options.check().map(|()| options)
    }

    fn set(&mut self, name: &str, values: &[String], direction: Direction) -> Result<()> {
        let value = values.concat();
        let (csv, reading) = (self.format == Format::Csv, direction == Direction::From);
        match name {
            // FREEZE only spares PostgreSQL a later vacuum.
            "format" | "freeze" => {}
            "encoding" if value.replace(['-', '_'], "").eq_ignore_ascii_case("utf8") => {}
            "on_error" if value.eq_ignore_ascii_case("stop") => {}
            "encoding" | "on_error" | "default" | "reject_limit" | "log_verbosity" => {
                return Err(Error::unsupported(format!("COPY with {} '{value}'", name.to_uppercase())));
            }
            "delimiter" | "null" | "header" if self.format == Format::Binary => {
                return Err(error!(SYNTAX_ERROR, "cannot specify {} in BINARY mode", name.to_uppercase()));
            }
            "delimiter" => self.delimiter = one_byte(name, &value)?,
            "null" => self.null = value,
            "header" if reading && value.eq_ignore_ascii_case("match") => self.header = Header::Match,
            "header" => {
                let wanted = values.is_empty()
                    || Value::parse(&value, &Type::Bool, &Context::default())? == true.into();
                self.header = if wanted { Header::Present } else { Header::Absent };
            }
            "quote" if csv => {}
            "escape" if csv => self.escape = one_byte(name, &value)?,
            "force_quote" if csv && !reading => self.mark(values, |column| column.force_quote = true)?,
            "force_null" if csv && reading => self.mark(values, |column| column.force_null = true)?,
            "force_not_null" if csv && reading => self.mark(values, |column| column.force_not_null = true)?,
            "quote" | "escape" | "force_quote" | "force_null" | "force_not_null" => {
                let needs = if csv { "the other direction" } else { "CSV mode" };
                return Err(error!(FEATURE_NOT_SUPPORTED, "COPY {} requires {needs}", name.to_uppercase()));
            }
            _ => return Err(error!(SYNTAX_ERROR, "option \"{name}\" not recognized")),
        }
        Ok(())
    }

    fn mark(&mut self, names: &[String], mark: fn(&mut Column)) -> Result<()> {
        for name in names {
            let named = self.columns.iter_mut().filter(|column| name == "*" || column.name == *name);
            if named.map(mark).count() == 0 {
                return Err(Error::new(
                    SqlState(*b"42P10"),
                    format!("column \"{name}\" not referenced by COPY"),
                ));
            }
        }
        Ok(())
    }

    /// Refuses the choices under which a row could not be read back.
    fn check(&self) -> Result<()> {
        let in_null = |byte: u8| self.null.as_bytes().contains(&byte);
        let ends_line =
            |&byte: &u8| in_null(byte) || [self.delimiter, self.quote, self.escape].contains(&byte);
        let problem = match (self.format, self.delimiter) {
            _ if b"\r\n".iter().any(ends_line) => "options cannot contain a newline or carriage return",
            (_, delimiter) if in_null(delimiter) => "delimiter must not appear in the NULL specification",
            (Format::Text, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') => {
                "delimiter cannot be part of an escape"
            }
            (Format::Csv, delimiter) if delimiter == self.quote => "delimiter and quote must be different",
            (Format::Csv, _) if in_null(self.quote) => "quote must not appear in the NULL specification",
            _ => return Ok(()),
        };
        Err(error!(INVALID_PARAMETER_VALUE, "COPY {problem}"))
    }
}

fn one_byte(name: &str, value: &str) -> Result<u8> {
    match value.as_bytes() {
        [byte] => Ok(*byte),
        _ => Err(error!(FEATURE_NOT_SUPPORTED, "COPY {name} must be a single one-byte character")),
    }
}
