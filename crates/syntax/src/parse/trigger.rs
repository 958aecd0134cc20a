//! `CREATE`, `ALTER` and `DROP TRIGGER`.

use lg_catalog::{Event, TriggerRule};
use lg_types::Result;

use super::{Parser, unsupported};
use crate::ast::{CreateTrigger, Define, TriggerChange};

impl Parser<'_> {
    /// What follows `TRIGGER`.
    pub(super) fn trigger_statement(&mut self, verb: &str, is_constraint: bool) -> Result<Define> {
        if verb.starts_with("create") {
            return self.create_trigger(verb != "create", is_constraint);
        }
        let (if_exists, name) = (verb == "drop" && self.eat("if exists"), self.name()?);
        self.expect("on")?;
        let (table, change) = if verb == "drop" {
            let table = self.dotted(Self::name)?;
            self.cascade();
            (table, TriggerChange::Drop { if_exists })
        } else {
            let table = self.qualified_name()?;
            self.refuse_any("ALTER TRIGGER", &["depends on", "no depends on"])?;
            (table, TriggerChange::Rename(self.expect("rename to").and_then(|()| self.name())?))
        };
        Ok(Define::Trigger { name, table, change })
    }

    fn create_trigger(&mut self, or_replace: bool, is_constraint: bool) -> Result<Define> {
        let (name, mut rule, mut columns) = (self.name()?, TriggerRule::default(), Vec::new());
        if or_replace && is_constraint {
            return unsupported("CREATE OR REPLACE CONSTRAINT TRIGGER");
        }
        self.refuse("instead of", "an INSTEAD OF trigger")?;
        rule.is_before = !is_constraint && self.eat("before") || self.expect("after").map(|()| false)?;
        while rule.events.is_empty() || self.eat("or") {
            let event = Event::ALL.into_iter().find(|own| self.eat(&own.word().to_lowercase()));
            if !rule.events.insert(event.ok_or_else(|| self.unexpected())?) {
                return Err(self.mistake("duplicate trigger events specified"));
            } else if event == Some(Event::Update) {
                columns = self.list_after("of", Self::name)?;
            }
        }
        let table = self.expect("on").and_then(|()| self.qualified_name())?;
        if is_constraint {
            self.refuse("from", "a constraint trigger with FROM")?;
            (rule.timing, rule.is_for_rows) = (Some(self.timing()?), true);
            self.refuse_any(
                "a constraint trigger with",
                &["not valid", "no inherit", "not enforced", "enforced"],
            )?;
            self.expect("for each row")?;
        } else {
            self.after("referencing", |parser| parser.transition_tables(&mut rule))?;
            if self.eat("for") {
                self.eat("each");
                rule.is_for_rows = self.expect_any(&["row", "statement"])? == "row";
            }
        }
        let condition = self.after("when", |parser| parser.bracketed(|own| own.written(Self::expr)))?;
        self.expect_any(&["execute function", "execute procedure"])?;
        let function = self.name_of_routine()?;
        if !self.eat("( )") {
            // PostgreSQL's grammar lets the list begin with a comma.
            self.expect_any(&["( ,", "("])?;
            rule.arguments = self.list(Self::trigger_argument)?;
            self.expect(")")?;
        }
        let create = CreateTrigger { or_replace, rule, columns, condition, function };
        Ok(Define::Trigger { name, table, change: TriggerChange::Create(create.into()) })
    }

    fn transition_tables(&mut self, rule: &mut TriggerRule) -> Result<()> {
        while !rule.has_transition_tables() || matches!(self.peek(), "old" | "new") {
            let side = self.expect_any(&["old", "new"])?;
            self.refuse("row", "naming a row in REFERENCING")?;
            self.expect("table")?;
            self.eat("as");
            let name = if side == "old" { &mut rule.old_table } else { &mut rule.new_table };
            if name.replace(self.name()?).is_some() {
                return Err(lg_types::Error::new(
                    lg_types::SqlState(*b"42P17"),
                    format!("{} TABLE cannot be specified multiple times", side.to_uppercase()),
                ));
            }
        }
        Ok(())
    }

    fn trigger_argument(&mut self) -> Result<String> {
        match self.peek() {
            _ if self.is_string(0) => self.string(),
            sign if self.sees_number() && !matches!(sign, "+" | "-") => self.number(),
            _ => self.label(),
        }
    }
}
