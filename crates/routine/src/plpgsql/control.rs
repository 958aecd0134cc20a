//! Branches, loops and the ways out of them.

use lg_syntax::ast::TypeName;
use lg_types::{Error, Result, SqlState, error};

use super::Parser;
use crate::code::{Declaration, Items, Label, Query, Source, Sql, Step, VariableType};

impl Parser<'_> {
    fn jump(&mut self, to: Label) {
        self.out.push(Step::Jump { to, depth: self.blocks });
    }

    /// The statements after `THEN`, which lead to `end`.
    fn branch(&mut self, condition: Sql, end: Label) -> Result<()> {
        let to = self.out.label();
        self.out.push(Step::Unless { condition, to });
        self.expect("then")?;
        self.statements()?;
        self.jump(end);
        self.out.place(to);
        Ok(())
    }

    /// What follows `IF`.
    pub(super) fn conditional(&mut self) -> Result<()> {
        let end = self.out.label();
        loop {
            let condition = self.expression_until(&["then"])?;
            self.branch(condition, end)?;
            if self.eat_any(&["elsif", "elseif"]).is_none() {
                break;
            }
        }
        if self.eat("else") {
            self.statements()?;
        }
        self.out.place(end);
        self.expect("end if")
    }

    /// What follows `CASE`.
    pub(super) fn case(&mut self) -> Result<()> {
        let (end, mut operand) = (self.out.label(), None);
        if self.peek() != "when" {
            let default = Some(self.expression_until(&["when"])?);
            let slot = self.out.declare(operand.insert(format!("case {end}")));
            self.out.push(Step::Declare { slot, ty: Declaration::Any, is_array: false, default });
        }
        self.expect("when")?;
        loop {
            let condition = match &operand {
                None => self.expression_until(&["then"])?,
                Some(operand) => {
                    let choices = self.until(&["then"])?;
                    self.out.expression(&format!("\"{operand}\" IN ({choices})"))?
                }
            };
            self.branch(condition, end)?;
            if !self.eat("when") {
                break;
            }
        }
        match self.eat("else") {
            true => self.statements()?,
            false => self.out.push(Step::Fail(Error::new(SqlState(*b"20000"), "case not found"))),
        }
        self.out.place(end);
        self.expect("end case")
    }

    /// A loop of any kind, from its first word.
    pub(super) fn repetition(&mut self, label: Option<String>) -> Result<()> {
        let (start, has_items) = (self.out.label(), matches!(self.peek(), "for" | "foreach"));
        let end = self.enclosed(label, Some(start), |parser, end| {
            if has_items {
                let (targets, items) = parser.targets_and_items()?;
                parser.out.push(Step::Open { items, end });
                parser.out.place(start);
                parser.out.push(Step::Next { targets, end });
            } else {
                parser.out.place(start);
                if let Some(condition) = parser.expression_after("while", &["loop"])? {
                    parser.out.push(Step::Unless { condition, to: end });
                }
            }
            parser.expect("loop")?;
            parser.statements()?;
            parser.jump(start);
            parser.expect("end loop")
        })?;
        if has_items {
            self.out.push(Step::Close { end });
        }
        Ok(())
    }

    fn targets_and_items(&mut self) -> Result<(Vec<Source>, Items)> {
        if self.eat("foreach") {
            let targets = self.list(Self::target)?;
            if self.peek() == "slice" {
                return Err(Error::unsupported("FOREACH with SLICE"));
            }
            self.expect("in array")?;
            return Ok((targets, Items::Elements(self.value_until(&["loop"])?.0)));
        }
        self.expect("for")?;
        let first = self.at;
        self.until(&["..", "loop"])?;
        let is_range = self.peek() == "..";
        self.at = first;
        if is_range {
            return self.range();
        }
        let targets = self.list(Self::target)?;
        self.expect("in")?;
        Ok((targets, Items::Rows(self.query_until("loop")?)))
    }

    fn range(&mut self) -> Result<(Vec<Source>, Items)> {
        let name = self.name()?;
        self.expect("in")?;
        let (is_reversed, from) = (self.eat("reverse"), self.expression_until(&[".."])?);
        self.expect("..")?;
        let (to, by) = (self.expression_until(&["by", "loop"])?, self.expression_after("by", &["loop"])?);
        let (slot, ty) =
            (self.out.declare(&name), Declaration::Written(VariableType::Named(TypeName::new("int4"))));
        self.out.push(Step::Declare { slot, ty, is_array: false, default: None });
        Ok((vec![Source { slot, field: None }], Items::Range { from, to, by, is_reversed }))
    }

    fn query_until(&mut self, end: &str) -> Result<Query> {
        if !self.eat("execute") {
            let text = self.until(&[end])?;
            return self.out.statement(text.into()).map(Query::Written);
        }
        let text = self.expression_until(&["using", end])?;
        Ok(Query::Computed { text, values: self.values(&[",", end])? })
    }

    /// `USING` and its list, if they come next.
    pub(super) fn values(&mut self, ends: &[&str]) -> Result<Vec<Sql>> {
        if self.eat("using") { self.list(|parser| parser.expression_until(ends)) } else { Ok(Vec::new()) }
    }

    /// What follows `EXIT`, or else `CONTINUE`.
    pub(super) fn leave(&mut self, is_exit: bool) -> Result<()> {
        let label = (self.sees_name() && self.peek() != "when").then(|| self.name()).transpose()?;
        let is_meant =
            |own: &&super::Enclosing| if label.is_some() { own.label == label } else { own.start.is_some() };
        let found = self.enclosing.iter().rfind(is_meant);
        let Some((to, depth)) =
            found.and_then(|own| Some((if is_exit { own.end } else { own.start? }, own.depth)))
        else {
            return Err(error!(
                SYNTAX_ERROR,
                "EXIT or CONTINUE is not inside a loop or a block that it can name"
            ));
        };
        let onward = self.out.label();
        if let Some(condition) = self.expression_after("when", &[";"])? {
            self.out.push(Step::Unless { condition, to: onward });
        }
        let left = self.enclosing.iter().rev().take_while(|own| own.end != to && own.start != Some(to));
        self.out.code.steps.extend(left.filter(|own| own.has_items).map(|own| Step::Close { end: own.end }));
        self.out.push(Step::Jump { to, depth });
        self.out.place(onward);
        Ok(())
    }

    /// What follows `RETURN`.
    pub(super) fn return_step(&mut self) -> Result<Step> {
        let adds = self.eat_any(&["next", "query"]);
        if adds.is_some() && !self.out.returns_set {
            return Err(error!(
                DATATYPE_MISMATCH,
                "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function"
            ));
        } else if adds == Some("query") {
            return self.query_until(";").map(Step::ReturnQuery);
        }
        let has_none = self.out.returns_nothing
            || !self.out.code.outputs.is_empty()
            || self.out.returns_set && adds.is_none();
        let value = match has_none {
            true if self.peek() != ";" => {
                return Err(error!(DATATYPE_MISMATCH, "RETURN cannot have a parameter in this function"));
            }
            true => None,
            false => Some(self.expression_until(&[";"])?),
        };
        Ok(if adds.is_some() { Step::ReturnNext(value) } else { Step::Return(value) })
    }
}
