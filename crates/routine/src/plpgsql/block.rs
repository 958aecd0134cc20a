//! Blocks, with their declarations and handlers.

use lg_syntax::ast::TypeName;
use lg_types::{Error, Result, SqlState, error};

use super::{Enclosing, MAX_DEPTH, Parser, placeless};
use crate::builder::{Scope, parts_of};
use crate::code::{Declaration, Label, Step, Variable, VariableType};
use crate::condition::{Condition, state_in, states_named};

impl Parser<'_> {
    pub(super) fn label(&mut self) -> Result<Option<String>> {
        self.eat("<<").then(|| self.name().and_then(|label| self.expect(">>").map(|()| label))).transpose()
    }

    /// Reads a block or a loop by `rule`, which is given the label of its end, and then the name that may close it.
    pub(super) fn enclosed(
        &mut self,
        label: Option<String>,
        start: Option<Label>,
        rule: impl FnOnce(&mut Self, Label) -> Result<()>,
    ) -> Result<Label> {
        let end = self.out.label();
        self.out.scopes.push(Scope { label: label.clone(), ..Scope::default() });
        let has_items = matches!(self.peek(), "for" | "foreach");
        self.enclosing.push(Enclosing { label: label.clone(), start, end, has_items, depth: self.blocks });
        rule(self, end)?;
        self.enclosing.pop();
        self.out.scopes.pop();
        self.out.place(end);
        match self.sees_name().then(|| self.name()).transpose()? {
            Some(closing) if label.as_ref() != Some(&closing) => {
                Err(error!(SYNTAX_ERROR, "end label \"{closing}\" differs from block's label"))
            }
            _ => Ok(end),
        }
    }

    pub(super) fn block(&mut self, label: Option<String>) -> Result<()> {
        let rule = |parser: &mut Self, end| {
            while parser.eat("declare") {
                while !matches!(parser.peek(), "begin" | "declare") {
                    parser.declaration()?;
                }
            }
            parser.expect("begin")?;
            parser.body(end)?;
            parser.expect("end")
        };
        self.enclosed(label, None, rule).map(drop)
    }

    /// What follows `BEGIN`. Whether the block has handlers shows only after its statements.
    fn body(&mut self, end: Label) -> Result<()> {
        let (guard, depth, mut handlers) = (self.out.code.steps.len(), self.blocks, Vec::new());
        let first = self.out.label();
        self.out.push(Step::Jump { to: first, depth });
        self.out.place(first);
        self.blocks += 1;
        self.statements()?;
        self.blocks -= 1;
        if !self.eat("exception") {
            return Ok(());
        }
        let [caught, message] = ["sqlstate", "sqlerrm"].map(|name| self.out.declare(name));
        [caught, message].into_iter().for_each(|slot| self.out.code.variables[slot].is_constant = true);
        let outer = self.caught.replace(caught);
        while handlers.is_empty() || self.peek() == "when" {
            self.expect("when")?;
            self.out.push(Step::Jump { to: end, depth });
            let (conditions, label) = (self.conditions()?, self.out.label());
            self.out.place(label);
            handlers.push((conditions, label));
            self.statements()?;
        }
        (self.caught, self.out.code.steps[guard]) = (outer, Step::Guard { handlers, caught, depth });
        Ok(())
    }

    fn conditions(&mut self) -> Result<Vec<Condition>> {
        let mut conditions = Vec::new();
        loop {
            match self.eat_any(&["others", "sqlstate"]) {
                Some("others") => conditions.push(Condition::Others),
                Some(_) => conditions.push(Condition::State(self.state()?)),
                None => conditions.extend(states_named(&self.name()?)?.into_iter().map(Condition::State)),
            }
            if !self.eat("or") {
                return self.expect("then").map(|()| conditions);
            }
        }
    }

    /// What follows `SQLSTATE`.
    pub(super) fn state(&mut self) -> Result<SqlState> {
        state_in(&self.string()?).ok_or_else(|| error!(SYNTAX_ERROR, "invalid SQLSTATE code"))
    }

    pub(super) fn statements(&mut self) -> Result<()> {
        if self.nesting == MAX_DEPTH {
            return Err(error!(STATEMENT_TOO_COMPLEX, "a body is nested more than {MAX_DEPTH} levels deep"));
        }
        self.nesting += 1;
        while !matches!(self.peek(), "end" | "else" | "elsif" | "elseif" | "when" | "exception") {
            lg_memory::check()?;
            self.statement()?;
            self.expect(";")?;
        }
        self.nesting -= 1;
        Ok(())
    }

    fn declaration(&mut self) -> Result<()> {
        let name = self.name()?;
        if self.out.scopes.last().is_some_and(|scope| scope.names.contains_key(&name)) {
            return Err(error!(SYNTAX_ERROR, "duplicate declaration at or near \"{name}\""));
        } else if self.eat("alias for") {
            let missing = || error!(UNDEFINED_OBJECT, "\"{name}\" is an alias for no variable");
            let slot = self.variable()?.filter(|own| own.field.is_none()).ok_or_else(missing)?.slot;
            self.out.add_name(&name, slot);
            return self.expect(";");
        } else if self.eat_any(&["cursor", "scroll cursor", "no scroll cursor", "refcursor"]).is_some() {
            return Err(
                Error::unsupported("a cursor in PL/pgSQL").with_detail("Use FOR .. IN SELECT .. LOOP.")
            );
        }
        let is_constant = self.eat("constant");
        let (ty, is_array) = self.variable_type()?;
        if self.peek() == "collate" {
            return Err(Error::unsupported("a variable's collation"));
        }
        let not_null = self.eat("not null");
        let default = self.eat_any(&[":=", "=", "default"]).map(|_| self.value_until(&[";"])).transpose()?;
        let (default, holder) = default.unzip();
        if not_null && default.is_none() {
            return Err(error!(
                NULL_NOT_ALLOWED,
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            ));
        }
        let slot = self.out.declare(&name);
        let has_brackets =
            is_array || matches!(&ty, Declaration::Written(VariableType::Named(own)) if own.array);
        self.out.code.variables[slot] = Variable { name, is_constant, not_null, is_array: has_brackets };
        if default.is_some() {
            self.out.trigger_arguments.note_write(slot)?;
        }
        if let Some(holder) = holder.flatten() {
            self.out.trigger_arguments.note_copy(holder, has_brackets.then_some(slot))?;
        }
        self.out.push(Step::Declare { slot, ty, is_array, default });
        self.expect(";")
    }

    /// Also says whether `[]` follows `%TYPE` or `%ROWTYPE`.
    fn variable_type(&mut self) -> Result<(Declaration, bool)> {
        let text = self.until(&["%", "collate", "not", ":=", "=", "default", ";"])?;
        let ty = match self.eat_any(&["% type", "% rowtype"]) {
            None => match placeless(lg_syntax::type_name(text))? {
                ty if ty == TypeName::new("record") => return Ok((Declaration::Any, false)),
                ty => return Ok((Declaration::Written(VariableType::Named(ty)), false)),
            },
            Some(suffix) => match placeless(lg_syntax::qualified_name(text))? {
                name if suffix == "% rowtype" => Declaration::Written(VariableType::OfRow(name)),
                name if let Some(source) = self.out.find(&parts_of(&name)) => Declaration::Like(source),
                name => Declaration::Written(VariableType::OfColumn(name)),
            },
        };
        Ok((ty, self.eat_any(&["[ ]", "array"]).is_some()))
    }
}
