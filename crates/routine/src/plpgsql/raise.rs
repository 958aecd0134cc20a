//! `RAISE` and `GET DIAGNOSTICS`.

use lg_types::{Error, Result, SqlState, error};

use super::Parser;
use crate::Level;
use crate::code::{Item, Raise, Sql, Step};
use crate::condition::states_named;

/// Each with its names in `RAISE` and in `GET STACKED DIAGNOSTICS`.
const ITEMS: [(Item, &str, &str); 7] = [
    (Item::State, "errcode", "returned_sqlstate"),
    (Item::Message, "message", "message_text"),
    (Item::Detail, "detail", "pg_exception_detail"),
    (Item::Hint, "hint", "pg_exception_hint"),
    (Item::Table, "table", "table_name"),
    (Item::Column, "column", "column_name"),
    (Item::Constraint, "constraint", "constraint_name"),
];
const OTHER_ITEMS: [&str; 7] = [
    "datatype",
    "schema",
    "pg_context",
    "pg_routine_oid",
    "pg_exception_context",
    "pg_datatype_name",
    "schema_name",
];

fn outside_handler(what: &str) -> Step {
    Step::Fail(Error::new(SqlState(*b"0Z002"), format!("{what} cannot be used outside an exception handler")))
}

impl Parser<'_> {
    /// What follows `RAISE`.
    pub(super) fn raise(&mut self) -> Result<Step> {
        if self.peek() == ";" {
            return Ok(self
                .caught
                .map_or_else(|| outside_handler("RAISE without parameters"), Step::RaiseAgain));
        }
        let level = match self.eat_any(&["debug", "log", "info", "notice", "warning", "exception"]) {
            Some("debug" | "log") => Some(Level::Debug),
            Some("info" | "notice") => Some(Level::Notice),
            Some("warning") => Some(Level::Warning),
            _ => None,
        };
        let mut raise = Raise { level, state: None, format: None, options: Vec::new() };
        if self.eat("sqlstate") {
            raise.state = Some(self.state().map(|state| (state, state.as_str().into()))?);
        } else if !self.sees_name() {
            raise.format = Some(self.format()?);
        } else if self.peek() != "using" {
            let name = self.name()?;
            raise.state = Some((states_named(&name)?[0], name));
        }
        while self.eat(if raise.options.is_empty() { "using" } else { "," }) {
            let word = self.peek();
            let Some(&(item, ..)) = ITEMS.iter().find(|own| own.1 == word) else { return self.other_item() };
            self.take();
            self.eat_any(&[":=", "="]).ok_or_else(|| self.unexpected())?;
            raise.options.push((item, self.expression_until(&[",", ";"])?));
        }
        Ok(Step::Raise(raise.into()))
    }

    fn other_item(&mut self) -> Result<Step> {
        match self.peek() {
            word if OTHER_ITEMS.contains(&word) => {
                self.refuse(format_args!("the item {}", word.to_uppercase()))
            }
            _ => Err(self.unexpected()),
        }
    }

    fn format(&mut self) -> Result<(Vec<String>, Vec<Sql>)> {
        let (format, mut pieces) = (self.string()?, vec![String::new()]);
        let (mut letters, mut values) = (format.chars().peekable(), Vec::new());
        while let Some(letter) = letters.next() {
            match pieces.last_mut().filter(|_| letter != '%' || letters.next_if_eq(&'%').is_some()) {
                Some(piece) => piece.push(letter),
                None => pieces.push(String::new()),
            }
        }
        while let Some(value) = self.expression_after(",", &[",", "using", ";"])? {
            values.push(value);
        }
        if values.len() + 1 != pieces.len() {
            let amount = if values.len() < pieces.len() { "few" } else { "many" };
            return Err(error!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE"));
        }
        Ok((pieces, values))
    }

    /// What follows `GET`.
    pub(super) fn diagnostics(&mut self) -> Result<()> {
        let is_stacked = self.eat_any(&["stacked", "current"]) == Some("stacked");
        self.expect("diagnostics")?;
        let steps = self.list(|parser| {
            let target = parser.target()?;
            parser.eat_any(&[":=", "="]).ok_or_else(|| parser.unexpected())?;
            let item = match ITEMS.iter().find(|own| own.2 == parser.peek()) {
                Some(&(item, ..)) if is_stacked => item,
                _ if !is_stacked && parser.peek() == "row_count" => Item::RowCount,
                _ => return parser.other_item(),
            };
            parser.take();
            Ok(match parser.caught {
                None if is_stacked => outside_handler("GET STACKED DIAGNOSTICS"),
                caught => Step::Diagnose { target, item, caught },
            })
        })?;
        self.out.code.steps.extend(steps);
        Ok(())
    }
}
