//! Collects a body's steps, and finds the variables that its SQL names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_catalog::{Declared, Language, Precedence, Routine, Variables};
use lg_syntax::ast::{self, Command, Walk};
use lg_types::{Error, Result, SqlState, error};

use crate::code::{Code, Label, Slot, Source, Sql, Step, Variable};
use crate::trigger_arguments::TriggerArguments;

/// A trigger gives its function these in place of arguments.
#[rustfmt::skip]
pub const OF_TRIGGERS: [&str; 12] = [
    "new", "old", "tg_name", "tg_when", "tg_level", "tg_op", "tg_relid", "tg_relname", "tg_table_name",
    "tg_table_schema", "tg_nargs", "tg_argv",
];

pub struct Builder {
    pub code: Code,
    /// The outermost first.
    pub scopes: Vec<Scope>,
    pub returns_set: bool,
    pub returns_nothing: bool,
    /// The slots of `$1` and so on.
    numbered: Vec<Slot>,
    statements: usize,
    pub trigger_arguments: TriggerArguments,
}

#[derive(Default)]
pub struct Scope {
    pub label: Option<String>,
    pub names: BTreeMap<String, Slot>,
}

/// What a statement has that may be a variable.
#[derive(Default)]
struct Mentions {
    names: BTreeSet<Vec<String>>,
    numbers: BTreeSet<usize>,
}

impl ast::Visitor for Mentions {
    fn expr(&mut self, expr: &ast::Expr) {
        match expr {
            ast::Expr::Column(name) => _ = self.names.insert(parts_of(name)),
            ast::Expr::Param(number) => _ = self.numbers.insert(*number),
            _ => {}
        }
    }

    fn query(&mut self, query: &ast::Query) {
        match &query.body {
            ast::Body::Select(select) => self.rows_among(&select.outputs),
            ast::Body::Write(write) => self.returned_by(write),
            _ => {}
        }
    }
}

impl Mentions {
    fn returned_by(&mut self, data: &ast::Data) {
        match data {
            ast::Data::Insert(own) => self.rows_among(&own.returning),
            ast::Data::Modify(own) => self.rows_among(&own.returning),
            ast::Data::Merge(own) => self.rows_among(&own.returning),
            ast::Data::Query(_) => {}
        }
    }

    fn rows_among(&mut self, outputs: &[ast::Output]) {
        for output in outputs {
            if let ast::Output::Star { table: Some(row), .. } = output {
                self.names.insert(vec![row.name.clone(), "*".into()]);
            }
        }
    }
}

pub fn parts_of(name: &ast::Name) -> Vec<String> {
    name.qualifier.iter().chain([&name.name]).cloned().collect()
}

impl Builder {
    fn new(label: Option<String>) -> Builder {
        Builder {
            code: Code::default(),
            scopes: vec![Scope { label, ..Scope::default() }],
            returns_set: false,
            returns_nothing: true,
            numbered: Vec::new(),
            statements: 0,
            trigger_arguments: TriggerArguments::default(),
        }
    }

    pub fn for_block() -> Builder {
        let mut builder = Builder::new(None);
        builder.code.found = builder.declare("found");
        builder
    }

    pub fn for_routine(routine: &Routine) -> Builder {
        let (mut builder, is_sql) =
            (Builder::new(Some(routine.name.to_string())), routine.language == Language::Sql);
        (builder.returns_set, builder.returns_nothing) =
            (routine.returns_set, routine.returns == Declared::VOID);
        for parameter in &routine.parameters {
            let is_seen = !is_sql || parameter.mode.is_input();
            let slot = builder.declare(parameter.name.as_deref().filter(|_| is_seen).unwrap_or_default());
            builder.numbered.extend(is_seen.then_some(slot));
            builder.code.outputs.extend((!is_sql && parameter.mode.is_output()).then_some(slot));
        }
        if routine.returns == Declared::Trigger {
            OF_TRIGGERS.into_iter().for_each(|name| _ = builder.declare(name));
            builder.trigger_arguments = TriggerArguments::held_in(builder.code.variables.len() - 1);
        }
        builder.code.parameters = builder.code.variables.len();
        builder.code.found = builder.declare(if is_sql { "" } else { "found" });
        builder
    }

    pub fn finish(mut self) -> Code {
        let needs_return = !self.returns_nothing && !self.returns_set && self.code.outputs.is_empty();
        self.push(match needs_return {
            true => {
                Step::Fail(Error::new(SqlState(*b"2F005"), "control reached end of function without RETURN"))
            }
            false => Step::Return(None),
        });
        self.code
    }

    pub fn push(&mut self, step: Step) {
        self.code.steps.push(step);
    }

    pub fn label(&mut self) -> Label {
        self.code.labels.push(usize::MAX);
        self.code.labels.len() - 1
    }

    /// Has `label` lead to the next step.
    pub fn place(&mut self, label: Label) {
        self.code.labels[label] = self.code.steps.len();
    }

    /// In the innermost scope. No text can have an empty name.
    pub fn declare(&mut self, name: &str) -> Slot {
        self.code.variables.push(Variable { name: name.into(), ..Variable::default() });
        self.add_name(name, self.code.variables.len() - 1)
    }

    pub fn add_name(&mut self, name: &str, slot: Slot) -> Slot {
        self.scopes.last_mut().expect("a body has a scope").names.insert(name.into(), slot);
        slot
    }

    /// The slot of `$number`.
    pub fn numbered(&self, number: usize) -> Result<Slot> {
        let slot = self.numbered.get(number.wrapping_sub(1)).copied();
        slot.ok_or_else(|| error!(UNDEFINED_PARAMETER, "there is no parameter ${number}"))
    }

    /// A variable's name may follow its block's label, and be followed by a field.
    pub fn find(&self, parts: &[String]) -> Option<Source> {
        let within = |scope: &Scope, parts: &[String]| {
            let (name, field) = parts.split_first().filter(|(_, field)| field.len() < 2)?;
            let slot = *scope.names.get(name)?;
            Some(Source { slot, field: field.first().filter(|own| *own != "*").cloned() })
        };
        self.scopes.iter().rev().find_map(|scope| {
            let labelled = (scope.label.as_ref() == parts.first()).then(|| within(scope, &parts[1..]));
            labelled.flatten().or_else(|| within(scope, parts))
        })
    }

    /// The step for a part that Leasegrid lacks.
    pub fn refusal(&mut self, feature: impl std::fmt::Display) -> Step {
        Step::Fail(self.code.refusals.push_mut(Error::unsupported(feature)).clone())
    }

    pub fn expression(&mut self, text: &str) -> Result<Sql> {
        self.statement(format!("SELECT {text}"))
    }

    /// An expression that may be `TG_ARGV` itself. Then it also returns the variable that holds that.
    pub fn expression_or_arguments(&mut self, text: &str) -> Result<(Sql, Option<Slot>)> {
        let holder = self.trigger_arguments.holder(text, |parts| self.find(parts));
        let sql = if holder.is_some() { self.sql(format!("SELECT {text}")) } else { self.expression(text) };
        Ok((sql?, holder))
    }

    pub fn statement(&mut self, text: String) -> Result<Sql> {
        self.sql(self.trigger_arguments.counted_from_zero(text, |parts| self.find(parts))?)
    }

    fn sql(&mut self, text: String) -> Result<Sql> {
        lg_memory::check()?;
        let mut mentions = Mentions::default();
        match lg_syntax::parse(&text) {
            Ok(Command::Data(data) | Command::Call(data) | Command::Explain { data, .. }) => {
                data.walk(&mut mentions);
                mentions.returned_by(&data);
            }
            Ok(Command::Define(define)) => {
                if let ast::Define::CreateTable(table) = &*define {
                    table.query.walk(&mut mentions);
                }
            }
            Ok(_) => {}
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => self.code.refusals.push(error),
            Err(error) => return Err(Error { position: None, ..error }.with_detail(format!("In: {text}"))),
        }
        let mut sources = Vec::new();
        for number in mentions.numbers {
            let slot = self.numbered(number)?;
            sources.resize(number - 1, None);
            sources.push(Some(Source { slot, field: None }));
        }
        let mut names = vec![Vec::new(); sources.len()];
        for name in mentions.names {
            if let Some(source) = self.find(&name) {
                sources.push(Some(source));
                names.push(name);
            }
        }
        sources.iter().flatten().for_each(|own| self.trigger_arguments.note_read(own.slot));
        let variables = (!names.is_empty())
            .then(|| Arc::new(Variables::new(names, self.code.precedence.unwrap_or(Precedence::Neither))));
        self.statements += 1;
        Ok(Sql { number: self.statements - 1, text, variables, sources })
    }
}
