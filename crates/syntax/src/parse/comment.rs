//! `COMMENT ON`.

use lg_types::Result;

use super::command::OBJECTS;
use super::{Parser, unsupported};
use crate::ast::{Commented, Define, Name};

impl Parser<'_> {
    pub(super) fn comment(&mut self) -> Result<Define> {
        self.expect("on")?;
        self.refuse_any("COMMENT ON", OBJECTS)?;
        let on = match self.eat_any(&["column", "constraint", "trigger", "role"]) {
            Some("column") => {
                let Name { mut qualifier, name: column, span } = self.dotted(Self::name)?;
                let name = qualifier.pop().ok_or_else(|| self.mistake("column name must be qualified"))?;
                Commented::Column(Name { qualifier, name, span }, column)
            }
            Some("constraint") => {
                let constraint = self.name()?;
                self.expect("on")?;
                if self.sees("domain") && !matches!(self.ahead(1).text, "is" | ".") {
                    return unsupported("COMMENT ON a domain's constraint");
                }
                Commented::Constraint(self.dotted(Self::name)?, constraint)
            }
            Some("trigger") => {
                let trigger = self.name()?;
                Commented::Trigger(self.expect("on").and_then(|()| self.dotted(Self::name))?, trigger)
            }
            Some(_) => Commented::Role(self.name()?),
            None if let Some(kind) = self.routine_kind() => Commented::Routine(self.routine_name(kind)?),
            None if let Some(kind) = self.object_kind() => Commented::Object(kind, self.object_name(kind)?),
            None => Commented::Relation(self.relation_kind()?, self.dotted(Self::name)?),
        };
        self.expect("is")?;
        let text = if self.eat("null") { String::new() } else { self.string()? };
        Ok(Define::Comment { on, text: Some(text).filter(|text| !text.is_empty()) })
    }
}
