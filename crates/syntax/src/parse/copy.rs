//! `COPY`.

use lg_types::{Error, Result};

use super::Parser;
use super::query::select_from;
use crate::ast::{Command, CopyOption, Data, Expr, Name, Output, Span};

impl Parser<'_> {
    pub(super) fn copy(&mut self) -> Result<Command> {
        self.refuse("binary", "BINARY before the table's name")?;
        let (table, data) = if self.sees("(") {
            (None, self.bracketed(Self::data)?)
        } else {
            let (table, columns) = (self.qualified_name()?, self.optional_list(Self::name)?);
            if self.eat("from") {
                return Ok(Command::CopyFrom { options: self.copy_options()?, table, columns });
            }
            let column = |name| Output::Expr { expr: Expr::Column(Name::new(name)), alias: None };
            let outputs = match columns.is_empty() {
                true => vec![Output::Star { table: None, span: Span::default() }],
                false => columns.into_iter().map(column).collect(),
            };
            (Some(table.clone()), Box::new(Data::Query(select_from(outputs, table))))
        };
        self.expect("to")?;
        Ok(Command::CopyTo { table, data, options: self.copy_options()? })
    }

    fn copy_options(&mut self) -> Result<Vec<CopyOption>> {
        if self.sees("program") || self.is_string(0) {
            return Err(Error::unsupported("COPY with a file or program on the server")
                .with_detail("psql's \\copy uses the client's."));
        }
        // Either means the client.
        self.expect_any(&["stdin", "stdout"])?;
        self.refuse_any("COPY with", &["using delimiters", "delimiters"])?;
        self.eat("with");
        let options = match self.sees("(") {
            true => self.bracketed_list(Self::copy_option)?,
            false => std::iter::from_fn(|| self.old_copy_option().transpose()).collect::<Result<_>>()?,
        };
        self.refuse_any("COPY with", &["where"]).map(|()| options)
    }

    fn copy_option(&mut self) -> Result<CopyOption> {
        let name = self.label()?;
        let argument = match self.peek() {
            "," | ")" => Vec::new(),
            "(" => self.bracketed_list(Self::truth_word_or_string)?,
            word @ ("*" | "default") if self.eat(word) => vec![word.into()],
            _ => vec![self.value()?],
        };
        Ok((name, argument))
    }

    /// In the notation without brackets.
    fn old_copy_option(&mut self) -> Result<Option<CopyOption>> {
        Ok(Some(if let Some(format) = self.eat_any(&["csv", "binary"]) {
            ("format".into(), vec![format.into()])
        } else if let Some(flag) = self.eat_any(&["header", "freeze"]) {
            (flag.into(), Vec::new())
        } else if let Some(name) = self.eat_any(&["delimiter", "null", "quote", "escape", "encoding"]) {
            if name != "encoding" {
                self.eat("as");
            }
            (name.into(), vec![self.string()?])
        } else if let Some(name) = self.eat_any(&["force quote", "force not null", "force null"]) {
            (name.replace(' ', "_"), if self.eat("*") { vec!["*".into()] } else { self.list(Self::name)? })
        } else {
            return Ok(None);
        }))
    }
}
