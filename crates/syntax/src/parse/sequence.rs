//! The options of sequences and identity columns.

use lg_types::{Result, error};

use super::Parser;
use crate::ast::{Identity, Name, SequenceOption};

#[rustfmt::skip]
const OPTIONS: &[&str] = &[
    "as", "increment by", "increment", "minvalue", "no minvalue", "maxvalue", "no maxvalue", "start with",
    "start", "restart with", "restart", "cache", "owned by", "no cycle", "sequence name",
];

impl Parser<'_> {
    /// What follows `GENERATED`.
    pub(super) fn identity(&mut self) -> Result<Identity> {
        let always = self.expect_any(&["always as", "by default as"])? == "always as";
        self.refuse("(", "a generated column")?;
        self.expect("identity")?;
        let options = if self.sees("(") { self.bracketed(Self::some_sequence_options)? } else { Vec::new() };
        Ok(Identity { always, options })
    }

    pub(super) fn some_sequence_options(&mut self) -> Result<Vec<SequenceOption>> {
        let (first, options) = (self.at, self.sequence_options()?);
        if self.at == first { Err(self.unexpected()) } else { Ok(options) }
    }

    pub(super) fn sequence_options(&mut self) -> Result<Vec<SequenceOption>> {
        let mut options = Vec::new();
        loop {
            self.refuse_any("the sequence option", &["cycle", "logged", "unlogged"])?;
            let first = self.at;
            let option = match self.eat_any(OPTIONS) {
                Some("as") => SequenceOption::Type(self.element_type()?),
                Some("increment by" | "increment") => SequenceOption::Increment(self.bigint()?),
                Some("minvalue") => SequenceOption::Min(Some(self.bigint()?)),
                Some("no minvalue") => SequenceOption::Min(None),
                Some("maxvalue") => SequenceOption::Max(Some(self.bigint()?)),
                Some("no maxvalue") => SequenceOption::Max(None),
                Some("start with" | "start") => SequenceOption::Start(self.bigint()?),
                Some("restart") if !self.sees_number() => SequenceOption::Restart(None),
                Some("restart with" | "restart") => SequenceOption::Restart(Some(self.bigint()?)),
                Some("cache") => SequenceOption::Cache(self.bigint()?),
                Some("sequence name") => SequenceOption::Name(self.qualified_name()?),
                Some("owned by") => SequenceOption::OwnedBy(self.owning_column()?),
                Some(_) => continue,
                None => return Ok(options),
            };
            self.add_option(&mut options, option, first)?;
        }
    }

    fn bigint(&mut self) -> Result<i64> {
        let digits = self.number()?;
        digits.parse().map_err(|_| match digits.contains(['.', 'e', 'E']) {
            true => error!(INVALID_TEXT, "invalid input syntax for type bigint: \"{digits}\""),
            false => error!(NUMERIC_OUT_OF_RANGE, "value \"{digits}\" is out of range for type bigint"),
        })
    }

    fn owning_column(&mut self) -> Result<Option<(Name, String)>> {
        let Name { mut qualifier, name: column, span } = self.dotted(Self::name)?;
        match qualifier.pop() {
            Some(name) => Ok(Some((Name { qualifier, name, span }, column))),
            None if column == "none" => Ok(None),
            None => {
                Err(self.locate(error!(SYNTAX_ERROR, "OWNED BY takes table.column or NONE"), self.at - 1))
            }
        }
    }
}
