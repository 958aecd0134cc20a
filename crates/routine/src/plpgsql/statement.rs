//! Tells statements apart, and reads assignments and those of SQL.

use lg_syntax::TokenKind;
use lg_types::{Result, error};

use super::Parser;
use crate::code::{Destination, Query, Step};

impl Parser<'_> {
    /// Without its semicolon.
    pub(super) fn statement(&mut self) -> Result<()> {
        let label = self.label()?;
        let step = match self.peek() {
            "declare" | "begin" => return self.block(label),
            "loop" | "while" | "for" | "foreach" => return self.repetition(label),
            _ if label.is_some() => return Err(self.unexpected()),
            _ if self.sees_assignment() => self.assignment()?,
            _ if self.eat("if") => return self.conditional(),
            _ if self.eat("case") => return self.case(),
            _ if self.eat("null") => return Ok(()),
            _ if self.eat("get") => return self.diagnostics(),
            _ if let Some(word) = self.eat_any(&["exit", "continue"]) => return self.leave(word == "exit"),
            _ if self.eat("return") => self.return_step()?,
            _ if self.eat("raise") => self.raise()?,
            _ if self.eat("perform") => {
                let rest = self.until(&[";"])?;
                Step::Discard(self.out.expression(rest)?)
            }
            _ if self.eat("execute") => self.execute()?,
            _ if self.eat("assert") => {
                let condition = self.expression_until(&[",", ";"])?;
                Step::Assert { condition, message: self.expression_after(",", &[";"])? }
            }
            "commit" | "rollback" => self.refuse("COMMIT or ROLLBACK in a function, a procedure or DO")?,
            "open" | "fetch" | "move" | "close" => self.refuse("a cursor in PL/pgSQL")?,
            ";" => return Err(self.unexpected()),
            _ => self.sql()?,
        };
        self.out.push(step);
        Ok(())
    }

    /// No other statement has one of these symbols right after its first name.
    fn sees_assignment(&self) -> bool {
        let is_first = self.sees_name() || self.kind() == TokenKind::Parameter;
        is_first && matches!(self.ahead(1), ":=" | "=" | "[" | ".")
    }

    fn assignment(&mut self) -> Result<Step> {
        let (target, index) = (self.target()?, self.expression_after("[", &["]", ":"])?);
        if index.is_some() && (!self.eat("]") || matches!(self.peek(), "[" | ".")) {
            while !matches!(self.peek(), ";" | "") {
                self.take();
            }
            return self.refuse("assigning to a slice, or to a part of an element");
        }
        self.eat_any(&[":=", "="]).ok_or_else(|| self.unexpected())?;
        let (value, holder) = self.value_until(&[";"])?;
        let arguments = &mut self.out.trigger_arguments;
        if index.is_some() {
            // The other elements stay.
            arguments.note_read(target.slot);
            arguments.note_write(target.slot)?;
        }
        if let Some(holder) = holder {
            let is_array = self.out.code.variables[target.slot].is_array && index.is_none();
            arguments.note_copy(holder, is_array.then_some(target.slot))?;
        }
        Ok(Step::Assign { target, index, value })
    }

    fn destination(&mut self) -> Result<Option<Destination>> {
        let read = |parser: &mut Self| {
            Ok(Destination { is_strict: parser.eat("strict"), targets: parser.list(Self::target)? })
        };
        self.eat("into").then(|| read(self)).transpose()
    }

    /// What follows `EXECUTE`.
    fn execute(&mut self) -> Result<Step> {
        let (text, early) = (self.expression_until(&["into", "using", ";"])?, self.destination()?);
        let values = self.values(&[",", "into", ";"])?;
        let into = if early.is_some() { early } else { self.destination()? };
        Ok(Step::Run { query: Query::Computed { text, values }, into })
    }

    /// Takes `INTO` and its targets out of the statement, wherever they stand.
    fn sql(&mut self) -> Result<Step> {
        let (mut first, mut text, mut into, mut before) = (self.at, String::new(), None, "");
        while self.peek() != ";" {
            match (before, self.peek()) {
                (_, "") => return Err(self.unexpected()),
                (_, "into") if !matches!(before, "insert" | "merge" | "as" | ".") => {
                    text = format!("{} ", self.since(first));
                    if std::mem::replace(&mut into, self.destination()?).is_some() {
                        return Err(error!(SYNTAX_ERROR, "INTO specified more than once"));
                    }
                    first = self.at;
                }
                (_, word) => (before, self.at) = (word, self.at + 1),
            }
        }
        Ok(Step::Run { query: Query::Written(self.out.statement(text + self.since(first))?), into })
    }
}
