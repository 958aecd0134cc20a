//! `REFERENCES`, `FOREIGN KEY` and `ALTER CONSTRAINT`.

use lg_catalog::{KeyAction, KeyRules, Timing};
use lg_types::Result;

use super::{Parser, unsupported};
use crate::ast::{ForeignKey, TableChange};

const TIMINGS: [&str; 4] = ["deferrable", "not deferrable", "initially deferred", "initially immediate"];

/// What a constraint has said so far of `DEFERRABLE`, and of `INITIALLY DEFERRED`.
type Said = [Option<bool>; 2];

fn timing([deferrable, deferred]: Said) -> Timing {
    Timing::new(deferrable == Some(true), deferred == Some(true))
}

impl Parser<'_> {
    /// If one comes next. One that follows a `column` lists none.
    pub(super) fn foreign_key(&mut self, column: Option<&str>) -> Result<Option<ForeignKey>> {
        let columns = match column {
            Some(column) if self.sees("references") => vec![column.into()],
            None if self.eat("foreign") => {
                self.expect("key").and_then(|()| self.bracketed_list(Self::key_column))?
            }
            _ => return Ok(None),
        };
        self.expect("references")?;
        let parent = self.qualified_name()?;
        let parent_columns =
            self.optional_list(if column.is_some() { Self::name } else { Self::key_column })?;
        self.refuse_any("", &["match partial"])?;
        let is_full = self.after("match", |parser| parser.expect_any(&["full", "simple"]))? == Some("full");
        let (mut rules, mut set_columns) = (KeyRules { is_full, ..KeyRules::default() }, Vec::new());
        let mut events = vec!["delete", "update"];
        while !events.is_empty() && self.eat("on") {
            let event = self.expect_any(&events)?;
            events.retain(|other| *other != event);
            match (event, self.key_action()?) {
                ("delete", action) => (rules.on_delete, set_columns) = action,
                (_, (action, listed)) if listed.is_empty() => rules.on_update = action,
                _ => return unsupported("a column list in ON UPDATE"),
            }
        }
        let mut said = Said::default();
        loop {
            self.refuse_any("a foreign key with", &["not enforced"])?;
            if column.is_none() && self.eat("not valid") {
                rules.is_not_valid = true;
            } else if !self.eat("enforced") && !self.eat_timing(&mut said)? {
                rules.timing = timing(said);
                return Ok(Some(ForeignKey { columns, parent, parent_columns, set_columns, rules }));
            }
        }
    }

    fn key_column(&mut self) -> Result<String> {
        if self.sees("period") && !matches!(self.ahead(1).text, "," | ")") {
            return unsupported("a foreign key with PERIOD");
        }
        self.name()
    }

    fn key_action(&mut self) -> Result<(KeyAction, Vec<String>)> {
        match KeyAction::ALL.into_iter().find(|action| self.eat(action.words())) {
            Some(action @ (KeyAction::SetNull | KeyAction::SetDefault)) => {
                Ok((action, self.optional_list(Self::name)?))
            }
            Some(action) => Ok((action, Vec::new())),
            None => Err(self.unexpected()),
        }
    }

    fn eat_timing(&mut self, said: &mut Said) -> Result<bool> {
        let Some(place) = TIMINGS.iter().position(|words| self.eat(words)) else { return Ok(false) };
        let is_so = place % 2 == 0;
        if said[place / 2].replace(is_so) == Some(!is_so) {
            return Err(self.mistake("conflicting constraint properties"));
        } else if *said == [Some(false), Some(true)] {
            return Err(self.mistake("constraint declared INITIALLY DEFERRED must be DEFERRABLE"));
        }
        Ok(true)
    }

    /// Whatever comes next of `DEFERRABLE` and `INITIALLY`.
    pub(super) fn timing(&mut self) -> Result<Timing> {
        let mut said = Said::default();
        while self.eat_timing(&mut said)? {}
        Ok(timing(said))
    }

    /// What follows those words.
    pub(super) fn alter_constraint(&mut self) -> Result<TableChange> {
        let (name, mut said) = (self.name()?, Said::default());
        while self.eat_timing(&mut said)? {}
        self.refuse_any(
            "ALTER CONSTRAINT",
            &["enforced", "not enforced", "inherit", "no inherit", "not valid"],
        )?;
        match said {
            [None, None] => unsupported("ALTER CONSTRAINT that changes nothing"),
            said => Ok(TableChange::AlterConstraint { name, timing: timing(said) }),
        }
    }
}
