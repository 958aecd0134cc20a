//! Runs a body's statements, each as a cached program in a frame of its own.

use std::sync::Arc;

use futures::future::BoxFuture;
use lg_catalog::{Catalog, Column, Constants, Declared, Oid, Precedence, Privilege, Variables};
use lg_query::{Effect, TRANSITION_TABLE};
use lg_routine::{Answer, Level, Machine, Request, Shape, VariableType, Wanted};
use lg_syntax::ast;
use lg_types::{Error, HashMap, Result, SqlState, error};
use lg_value::{Collation, Context, Kind as ExprKind, Type, Value};
use lg_wire::Severity;

use super::Occasion;
use super::row_types::RowTypes;
use crate::call;
use crate::driver::{self, Executor, Frame};
use crate::heading::Heading;
use crate::program::Point;
use crate::run::{ALL, Arguments, Count, Held, Output, count_calls};
use crate::session::{Savepoint, State};
use crate::statement::{Bound, Kind, Planning, Purpose, Statement};
use crate::syntax::{Command, refuse};

/// After so many steps others have a turn, and after so many more the statement leaves the thread that serves them.
const STEPS_IN_TURN: usize = 32;
const LIGHT_STEPS: usize = 512;

/// How many rows a loop leases before its first round, and then at a time, as in PostgreSQL.
const FIRST_PART: usize = 10;
const LATER_PART: usize = 50;

pub struct Runner<'a> {
    pub frame: Frame<'a>,
    blocks: Vec<Savepoint>,
    /// A routine around this one has handlers.
    is_guarded: bool,
    /// By their numbers. The node has no plans for a transaction that has changed definitions.
    statements: HashMap<usize, Arc<Statement>>,
    occasion: Option<Occasion<'a>>,
    row_types: RowTypes,
    /// The names of its loops' open portals, by their numbers, each with the attempt that it goes on in.
    cursors: HashMap<usize, (String, Box<driver::Attempt>)>,
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        self.cursors.values().for_each(|(name, _)| drop(self.frame.session.portals.take(name)));
    }
}

impl AsRef<[(String, Type)]> for Heading {
    fn as_ref(&self) -> &[(String, Type)] {
        &self.columns
    }
}

impl<'a> Runner<'a> {
    pub fn new(frame: Frame<'a>, occasion: Option<Occasion<'a>>) -> Runner<'a> {
        let is_guarded = frame.session.transaction.nesting.catches;
        let row_types = RowTypes::since(frame.outer_catalog());
        Runner {
            frame,
            blocks: Vec::new(),
            is_guarded,
            statements: HashMap::default(),
            cursors: HashMap::default(),
            occasion,
            row_types,
        }
    }

    /// A body can put what it has read into an error of any class, so that must not follow the loss of a lease.
    pub async fn vouched<T>(&mut self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| lg_routine::may_be_caught(error.state)) {
            self.frame.session.check_answer().await?;
        }
        result
    }

    /// Gives `request` a parameter for each transition table that it may name. Returns its variables then, if there are any such.
    fn add_transition_tables(&self, request: &mut Request<'_>) -> Option<Arc<Variables>> {
        let mut variables = None;
        for &(name, ty, rows) in &self.occasion.as_ref()?.tables {
            if name.contains('"') || request.text.to_lowercase().contains(&name.to_lowercase()) {
                let none = Variables::new(Vec::new(), Precedence::Neither);
                let names = &mut variables
                    .get_or_insert(request.variables.map_or(none, |own| Variables::clone(own)))
                    .names;
                names.resize(request.types.len(), Vec::new());
                names.push(vec![name.into(), TRANSITION_TABLE.into()]);
                request.types.push(ty.clone().array());
                request.values.push(Value::Array(rows.into()));
            }
        }
        variables.map(Arc::new)
    }

    async fn statement(&mut self, request: &Request<'_>) -> Result<Arc<Statement>> {
        let session = &mut *self.frame.session;
        session.transaction.nesting.variables = request.variables.cloned();
        if let Some(known) = request.number.and_then(|number| self.statements.get(&number))
            && known.params == request.types
            && let Kind::Planned(planning) = &known.kind
            && session.may_run(planning)
        {
            return Ok(known.clone());
        }
        let statement = session.prepare(request.text, &request.types).await?;
        if statement.params.len() > request.types.len() {
            return Err(error!(UNDEFINED_PARAMETER, "there is no parameter ${}", statement.params.len()));
        }
        statement.check_constants()?;
        check_allowed(&statement.kind, session.transaction.nesting.only_reads)?;
        self.statements.extend(request.number.map(|number| (number, statement.clone())));
        Ok(statement)
    }

    async fn attempt(&mut self, request: &Request<'_>) -> Result<Answer> {
        let statement = self.statement(request).await?;
        let mut arguments = Arguments::new(request.values.clone(), self.frame.session.context());
        if let Kind::Planned(planning @ Planning { program, purpose: Purpose::Send, .. }) = &statement.kind {
            if let Some(Point::Compute(outputs)) = &program.point
                && only_computes(planning)
                && count_calls(outputs) == 0
                && !arguments.are_heavy()
            {
                let (executor, inputs) = (self.frame.executor(), arguments.over(&[]));
                let row =
                    outputs.iter().map(|output| executor.compute(output, inputs)).collect::<Result<_>>()?;
                let columns = Some(planning.columns.clone() as _);
                return Ok(Answer { columns, rows: vec![row], count: Some(1), ..Answer::default() });
            } else if let Wanted::First(rows) = request.wanted
                && program.body.source().has_effects()
                && program.bodies().all(|body| body.writing().is_none())
            {
                arguments.wanted = Some(rows);
            } else if let Wanted::InParts(_) = request.wanted
                && program.body.source().lock().is_some()
                && program.bodies().all(|body| body.writing().is_none())
            {
                arguments.wanted = Some(FIRST_PART);
            }
        }
        let only_reads = matches!(&statement.kind, Kind::Planned(planning) if planning.program.only_reads);
        if !only_reads && self.frame.session.transaction.nesting.reads_at_guess() {
            return Err(lg_txn::needs_real_snapshot());
        }
        if !only_reads || matches!(&statement.kind, Kind::Planned(own) if !own.program.sources.is_empty()) {
            self.frame.session.transaction.nesting.check_is_in_turn()?;
        }
        let (mut executor, mut bound) =
            (self.frame.executor(), Bound { statement, arguments, simple: None, untold: None });
        if let (Some(Command::Define(_)), Some(variables)) = (bound.statement.command(), request.variables) {
            // A definition's query has no parameters.
            let values = request.types.iter().cloned().zip(request.values.iter().cloned()).collect();
            let variables = Variables { values: Constants(values), ..Variables::clone(variables) };
            executor.session.transaction.nesting.variables = Some(Arc::new(variables));
        }
        // A command may change what only the transaction's new start undoes.
        executor.attempt.wrote |= bound.statement.command().is_some();
        let mut inner = executor.nest().into_host();
        let mut output = driver::execute(&mut inner, &mut bound, false).await?;
        if let (Wanted::InParts(cursor), Some(_), Some(_)) =
            (request.wanted, bound.arguments.wanted, &output.more)
        {
            // As a portal, it is kept from seeing the loop's own writes. No client can spell its name.
            let rest = State::Running(Output { more: output.more.take(), ..Output::done(output.command) });
            let Executor { session, attempt } = inner.frame.executor();
            let name = format!("\0{}", session.portals.opened());
            session.portals.open(&name, rest, None, lg_wire::Formats::TEXT, false)?;
            let left = driver::Attempt { wrote: attempt.wrote, acted: attempt.acted, ..Default::default() };
            self.cursors.insert(cursor, (name, Box::new(std::mem::replace(attempt, left))));
        }
        inner.frame.executor().answer(&bound.statement, output, request.wanted).await
    }

    fn check_usage(&self, object: Oid, catalog: &Catalog) -> Result<()> {
        let schema = catalog.entry(object).map_or(0, |own| own.place().1);
        catalog.check_schema(&self.frame.session.role, schema, Privilege::Usage)
    }

    fn note_blocks(&mut self) {
        self.frame.session.transaction.nesting.catches = self.is_guarded || !self.blocks.is_empty();
    }
}

/// It reads nothing that can have changed since it was planned, and takes no time.
fn only_computes(planning: &Planning) -> bool {
    planning.reliance != crate::statement::Reliance::OnLatest
        && planning.surveys.is_none()
        && !planning.program.may_be_slow
}

fn check_allowed(kind: &Kind, only_reads: Option<&str>) -> Result<()> {
    let (writes, leases) = match kind {
        Kind::Planned(Planning { program, purpose, .. }) => (
            program.write_command.or(matches!(purpose, Purpose::Call).then_some("CALL")),
            program.bodies().flat_map(|body| body.exprs()).any(|own| call::effect(own) == Effect::Leases),
        ),
        Kind::Utility(Command::Show(_)) => (None, false),
        _ => (Some("a command"), false),
    };
    refuse([
        (kind.needs_connection(), "COPY, a cursor or a prepared statement in a function"),
        (matches!(kind, Kind::Utility(Command::Transaction(_))), "transaction control in a function"),
        // The caller would go on to read at a snapshot from before the grant.
        (leases, "a call on an explicit lease in a function"),
    ])?;
    match writes.zip(only_reads) {
        Some((what, place)) => Err(error!(FEATURE_NOT_SUPPORTED, "{what} is not allowed {place}")),
        None => Ok(()),
    }
}

impl Executor<'_> {
    /// For a loop. The functions that its query calls miss the loop's writes as they would their own statement's.
    async fn next_part(&mut self, state: &mut State) -> Result<Vec<Vec<Value>>> {
        let State::Running(output) = state else { return Ok(Vec::new()) };
        if let Some(writes) = self.attempt.scope.as_ref().and_then(|scope| scope.earlier_writes.clone()) {
            self.session.txn.show_only(writes);
            (self.attempt.wrote, self.attempt.lets_routines_write) = (true, true);
        }
        let mut part = Vec::new();
        while let Some(stream) = output.more.as_mut().filter(|_| part.len() < LATER_PART) {
            match self.next_rows(stream, LATER_PART - part.len()).await? {
                Some(rows) => part.extend(rows),
                None => output.more = None,
            }
        }
        Ok(part)
    }

    async fn answer(&mut self, statement: &Statement, mut output: Output, wanted: Wanted) -> Result<Answer> {
        let most = if let Wanted::First(rows) = wanted { rows } else { ALL };
        let (mut rows, mut count, mut held) = (Vec::new(), 0, Held::default());
        let mut batch = Some(Vec::from(output.rows));
        while let Some(mut next) = batch.take() {
            next.truncate(most - count);
            count += next.len();
            if wanted != Wanted::Count {
                held.keep(next, &mut rows)?;
            }
            if let Some(stream) = output.more.as_mut().filter(|_| count < most) {
                batch = self.next_rows(stream, if most == ALL { ALL } else { most - count }).await?;
            }
        }
        let (count, is_write) = match output.count {
            Count::Affected(rows) => (Some(rows), true),
            Count::Returned => (Some(count as u64), false),
            Count::None => (None, false),
        };
        let columns = statement.columns.clone().map(|own| own as _);
        let is_definition = matches!(statement.command(), Some(Command::Define(_)));
        Ok(Answer {
            columns,
            rows,
            count,
            is_write,
            is_definition,
            outputs: outputs_of(statement, &self.session.catalog()),
        })
    }
}

/// As [`Answer::outputs`].
fn outputs_of(statement: &Statement, catalog: &Catalog) -> Option<Vec<Option<usize>>> {
    let Kind::Planned(Planning { program, purpose: Purpose::Call, .. }) = &statement.kind else {
        return None;
    };
    let call = program.body.exprs().into_iter().rfind(|own| call::is_routine(own))?;
    let routine =
        catalog.routine_numbered(lg_query::plan::expr::as_constant(&call.args[0])?.as_int()? as u32)?;
    let given = routine.parameters.iter().zip(&call.args[2..]).filter(|(own, _)| own.mode.is_output());
    let number =
        |arg: &lg_value::Expr| match (if let ExprKind::Cast(_) = arg.kind { &arg.args[0] } else { arg }).kind
        {
            ExprKind::Param(number) if number < statement.params.len() => Some(number),
            _ => None,
        };
    Some(given.map(|(_, arg)| number(arg)).collect())
}

impl Machine for Runner<'_> {
    fn run<'f>(&'f mut self, mut request: Request<'f>) -> BoxFuture<'f, Result<Answer>> {
        Box::pin(async move {
            let variables = self.add_transition_tables(&mut request);
            let request = Request { variables: variables.as_ref().or(request.variables), ..request };
            loop {
                let answer = self.attempt(&request).await;
                self.row_types.follow(self.frame.session);
                request.types.iter().try_for_each(|ty| self.row_types.check(ty))?;
                match answer {
                    // Nothing has run yet, and nobody was promised the old columns.
                    Err(error) if error.state == SqlState::RESULT_CHANGED => self.statements.clear(),
                    answer => return answer.map_err(|error| Error { position: None, ..error }),
                }
                self.step().await?;
            }
        })
    }

    fn shape(&self, ty: &VariableType) -> Result<Shape> {
        let catalog = &self.frame.session.searched_catalog();
        match ty {
            VariableType::Named(written) => match lg_query::declared_type(written, catalog)? {
                Declared::BuiltIn(_) => {
                    let ty = lg_query::data_type(written, catalog)?;
                    Ok(Shape { rules: rounding(&ty, lg_bind::time_precision(written)), ..ty.into() })
                }
                named => {
                    named.named().iter().try_for_each(|&oid| self.check_usage(oid, catalog))?;
                    Ok(super::shape(&named, named.ty(catalog), catalog))
                }
            },
            VariableType::OfColumn(name) => {
                let (relation, row) = row_type(&table_of(name)?, catalog)?;
                self.check_usage(relation, catalog)?;
                let ty = lg_query::plan::expr::null(row).field(&name.name)?.ty;
                let collation = self.field_collation(relation, &name.name);
                Ok(Shape { rules: self.field_rules(relation, &name.name), collation, ..ty.into() })
            }
            VariableType::OfRow(name) => {
                let (relation, row) = row_type(name, catalog)?;
                self.check_usage(relation, catalog)?;
                Ok(Shape { relation: Some(relation), ..row.into() })
            }
        }
    }

    fn note_shape(&mut self, shape: &Shape) {
        self.row_types.declared.extend(shape.relation);
    }

    fn check_current(&self, ty: &Type) -> Result<()> {
        self.row_types.check(ty)
    }

    fn altered_row(&self, relation: Oid) -> Option<Type> {
        self.row_types.altered(relation)
    }

    fn field_collation(&self, relation: Oid, field: &str) -> Option<Collation> {
        column_of(relation, field, &self.frame.session.catalog())?.collation
    }

    fn field_rules(&self, relation: Oid, field: &str) -> Option<String> {
        let (session, catalog) = (&*self.frame.session, self.frame.session.catalog());
        let column = column_of(relation, field, &catalog)?;
        // A cast must name it. The table tests whatever is written to it in any case.
        let domain = column.domain.and_then(|oid| catalog.type_numbered(oid));
        match domain.filter(|own| self.check_usage(own.oid, &catalog).is_ok()) {
            Some(domain) => Some(session.searched_catalog().qualified_sql(&domain.name)),
            None => rounding(&column.ty, column.time_precision),
        }
    }

    fn fetch(&mut self, cursor: usize) -> BoxFuture<'_, Result<Vec<Vec<Value>>>> {
        Box::pin(async move {
            let Some((name, attempt)) = self.cursors.get_mut(&cursor) else { return Ok(Vec::new()) };
            let mut outer = self.frame.executor();
            let mut frame = outer.nest();
            let mut executor = Executor { session: frame.session, attempt };
            let mut portal = executor.session.portals.take(name)?;
            let rows = executor.next_part(&mut portal.state).await;
            executor.session.portals.put_back(name, portal);
            let (wrote, acted) = (attempt.wrote, attempt.acted);
            let own = frame.executor().attempt;
            (own.wrote, own.acted) = (wrote, acted);
            rows
        })
    }

    fn close(&mut self, cursor: usize) {
        if let Some((name, _)) = self.cursors.remove(&cursor) {
            // A block that was undone has closed it already.
            _ = self.frame.session.portals.take(&name);
        }
    }

    fn context(&self) -> Context {
        self.frame.session.present_context()
    }

    fn setting(&self, name: &str) -> Option<&str> {
        self.frame.session.settings.get(name)
    }

    fn tell(&mut self, level: Level, message: Error) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let session = &mut *self.frame.session;
            session.transaction.nesting.check_is_in_turn()?;
            // It is an answer like any other, and is sent even if the statement then fails.
            match level {
                Level::Warning => session.check_answer().await.map(|()| session.warn(message)),
                Level::Notice if !session.settings.hide_notices => {
                    session.check_answer().await.map(|()| session.notices.push((Severity::Notice, message)))
                }
                _ => Ok(()),
            }
        })
    }

    fn step(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let session = &mut *self.frame.session;
            session.transaction.routine_steps += 1;
            let steps = session.transaction.routine_steps;
            if steps.is_multiple_of(STEPS_IN_TURN) {
                lg_memory::reserve(0)?;
                session.venue.heavy_if(steps >= LIGHT_STEPS).await;
                session.venue.give_way().await;
            }
            Ok(())
        })
    }

    fn begin_block(&mut self) {
        self.blocks.push(self.frame.session.new_savepoint(""));
        self.note_blocks();
    }

    fn end_block(&mut self) {
        self.blocks.pop();
        self.note_blocks();
    }

    fn undo_block(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let block = self.blocks.pop().ok_or_else(|| Error::internal("no block has begun"))?;
            self.note_blocks();
            self.frame.session.check_answer().await?;
            self.frame.session.undo_block(&block).await
        })
    }
}

fn column_of<'a>(table: Oid, name: &str, catalog: &'a Catalog) -> Option<&'a Column> {
    catalog.entry(table)?.table()?.visible().map(|own| own.1).find(|own| own.name == name)
}

/// As [`Shape::rules`].
fn rounding(ty: &Type, time_precision: Option<u8>) -> Option<String> {
    let brackets = if ty.element().is_some() { "[]" } else { "" };
    Some(format!("{}({}){brackets}", ty.element().unwrap_or(ty).name(), time_precision?))
}

/// With the number of its table, view or composite type.
fn row_type(name: &ast::Name, catalog: &Catalog) -> Result<(Oid, Type)> {
    let of_relation =
        || catalog.oid(&name.relation(catalog).ok()?).and_then(|oid| Some((oid, catalog.row_type(oid)?)));
    let of_type = || name.user_type(catalog).map(|own| (own.oid, own.ty()));
    let found = of_relation().or_else(of_type).filter(|(_, ty)| matches!(ty, Type::Record(_)));
    found.ok_or_else(|| lg_catalog::no_such_relation(&name.name))
}

fn table_of(column: &ast::Name) -> Result<ast::Name> {
    let Some((table, qualifier)) = column.qualifier.split_last() else {
        return Err(error!(UNDEFINED_OBJECT, "variable \"{column}\" does not exist"));
    };
    Ok(ast::Name { qualifier: qualifier.into(), ..ast::Name::new(table) })
}

/// `table.column%TYPE`, as it would be declared, and with its length or scale.
pub fn column_type(name: &ast::Name, catalog: &Catalog) -> Result<(Declared, Type)> {
    let table = table_of(name)?;
    let ty = lg_query::plan::expr::null(row_type(&table, catalog)?.1).field(&name.name)?.ty;
    let stored = catalog.table(&table.relation(catalog)?).ok();
    let domain = stored.and_then(|own| own.columns[own.position(&name.name).ok()?].domain);
    let declared = match domain.or(ty.enumeration().map(|own| own.oid)) {
        Some(oid) => Declared::Named { oid, is_array: domain.is_none() && ty.element().is_some() },
        None => Declared::BuiltIn(ty.unlimited()),
    };
    Ok((declared, ty))
}
