//! Takes a body's steps.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Precedence, Variables};
use lg_types::{Error, Result, SqlState, error};
use lg_value::{Coercion, Fields, Type, Value};

use crate::code::{Code, Declaration, Destination, Item, Items, Label, Query, Slot, Source, Sql, Step};
use crate::condition::Condition;
use crate::raise::item_of;
use crate::variable::{Cell, Typed, items_of};
use crate::{Answer, Machine, Request, Shape, Wanted};

/// One run of a body.
pub struct Call<'a> {
    pub machine: &'a mut dyn Machine,
    pub code: &'a Code,
    pub cells: Vec<Cell>,
    returns: &'a Shape,
    /// Its rows so far, if it returns a set.
    set: Option<Vec<Value>>,
    loops: BTreeMap<Label, Loop>,
    /// The blocks with handlers that it is in.
    guards: Vec<Guard<'a>>,
    caught: BTreeMap<Slot, Error>,
    row_count: u64,
    /// What a setting has put in place of its statements' own.
    precedence: Option<Precedence>,
}

/// As [`Step::Guard`].
struct Guard<'a> {
    handlers: &'a [(Vec<Condition>, Label)],
    caught: Slot,
    depth: usize,
}

type Values = Box<dyn Iterator<Item = Typed> + Send + Sync>;

fn records(ty: Type, rows: Vec<Vec<Value>>) -> Values {
    Box::new(rows.into_iter().map(move |row| Typed { ty: ty.clone(), value: row.into() }))
}

struct Loop {
    items: Values,
    has_run: bool,
    /// They are an array's, so a lone target takes each whole.
    are_elements: bool,
    /// What its targets get if it never runs.
    nulls: Option<Typed>,
    /// That of its query's rows, of which more may come.
    row_type: Option<Type>,
}

enum Flow {
    Onward,
    To(Label),
    Return(Value),
}

/// `arguments` has one for each parameter, with no value for an output. A set is returned as an array.
pub async fn run(
    machine: &mut dyn Machine,
    code: &Code,
    arguments: Vec<(Shape, Option<Value>)>,
    returns: &Shape,
    returns_set: bool,
) -> Result<Value> {
    arguments.iter().map(|own| &own.0).chain([returns]).for_each(|shape| machine.note_shape(shape));
    let checked = Vec::from_iter(
        (0..arguments.len()).filter(|&at| arguments[at].0.rules.is_some() && arguments[at].1.is_some()),
    );
    let mut cells =
        Vec::from_iter(arguments.into_iter().map(|(shape, value)| Cell::new(shape, value.into())));
    cells.resize(code.variables.len(), Cell::new(Shape::default(), Value::Null));
    cells[code.found] = Cell::new(Type::Bool.into(), false.into());
    let (set, (loops, guards, caught, row_count)) = (returns_set.then(Vec::new), Default::default());
    let precedence = crate::settings::precedence(machine).filter(|_| code.precedence.is_none());
    let (mut call, mut next) =
        (Call { machine, code, cells, returns, set, loops, guards, caught, row_count, precedence }, 0);
    for slot in checked {
        call.assign(&Source { slot, field: None }, call.cells[slot].held.clone()).await?;
    }
    loop {
        call.machine.step().await?;
        next = match call.take(&code.steps[next]).await {
            Ok(Flow::Onward) => next + 1,
            Ok(Flow::To(label)) => code.labels[label],
            Ok(Flow::Return(value)) => return Ok(value),
            Err(error) => code.labels[call.catch(error).await?],
        };
    }
}

impl<'a> Call<'a> {
    async fn take(&mut self, step: &'a Step) -> Result<Flow> {
        match step {
            Step::Declare { slot, ty, is_array, default } => {
                self.declare(*slot, ty, *is_array, default).await?
            }
            Step::Assign { target, index, value } => {
                let index = if let Some(index) = index { Some(self.evaluate(index).await?) } else { None };
                match (index, self.evaluate(value).await?) {
                    (Some(index), value) => self.assign_element(target, index, value).await?,
                    (None, value) => self.assign(target, value).await?,
                }
            }
            Step::Jump { to, depth } => {
                self.leave_guards(*depth);
                return Ok(Flow::To(*to));
            }
            Step::Unless { condition, to } if !self.holds(condition).await? => return Ok(Flow::To(*to)),
            Step::Unless { .. } => {}
            Step::Run { query, into } => self.run_statement(query, into.as_ref()).await?,
            Step::Discard(sql) => {
                let answer = self.ask(sql, Wanted::Count).await?;
                self.note_count(answer.count, true);
            }
            Step::Open { items, end } => {
                let opened = self.open(items, *end).await?;
                self.loops.insert(*end, opened);
            }
            Step::Next { targets, end } => {
                let Some(item) = self.next_item(*end).await? else {
                    if let Some(nulls) = self.loops.get_mut(end).and_then(|own| own.nulls.take()) {
                        self.assign_row(targets, nulls).await?;
                    }
                    return Ok(Flow::To(*end));
                };
                match &targets[..] {
                    [only] if self.loops[end].are_elements => self.assign(only, item).await?,
                    _ => self.assign_row(targets, item).await?,
                }
            }
            Step::Close { end } => {
                self.machine.close(*end);
                let has_run = self.loops.remove(end).is_some_and(|own| own.has_run);
                self.cells[self.code.found].held.value = has_run.into();
            }
            Step::Return(_) if let Some(rows) = self.set.take() => {
                return Ok(Flow::Return(Value::Array(rows)));
            }
            Step::Return(Some(value)) => {
                let value = self.evaluate(value).await?;
                // No handler of its own catches what is wrong with its result.
                self.leave_guards(0);
                return self.as_result(value).await.map(Flow::Return);
            }
            Step::Return(None) => return Ok(Flow::Return(self.outputs())),
            Step::ReturnNext(value) => {
                let mut row = match value {
                    Some(value) => {
                        let value = self.evaluate(value).await?;
                        self.as_result(value).await?
                    }
                    None => self.outputs(),
                };
                if let (Some(Type::Record(fields)), Value::Null) = (&self.returns.ty, &row) {
                    row = vec![Value::Null; fields.len()].into();
                }
                self.set.get_or_insert_default().push(row);
            }
            Step::ReturnQuery(query) => {
                let answer = self.answer(query, Wanted::All).await?;
                self.note_count(answer.count, true);
                self.check_needs_no_cast(answer.columns())?;
                let rows = self.results_in(answer).await?;
                self.set.get_or_insert_default().extend(rows);
            }
            Step::ReturnRows(sql) => {
                let answer =
                    self.ask(sql, if self.set.is_some() { Wanted::All } else { Wanted::First(1) }).await?;
                let rows = self.results_in(answer).await?;
                return Ok(Flow::Return(if self.set.is_some() {
                    rows.into()
                } else {
                    rows.into_iter().next().into()
                }));
            }
            Step::Raise(raise) => self.raise(raise).await?,
            Step::RaiseAgain(caught) => return Err(self.caught[caught].clone()),
            Step::Assert { condition, message } => self.assert(condition, message.as_ref()).await?,
            Step::Diagnose { target, item, caught } => {
                let value = match caught.filter(|_| *item != Item::RowCount) {
                    Some(caught) => Typed::text(item_of(&self.caught[&caught], *item)),
                    None => Typed { ty: Type::Int8, value: Value::Int(self.row_count as i64) },
                };
                self.assign(target, value).await?;
            }
            &Step::Guard { ref handlers, caught, depth } => {
                self.machine.begin_block();
                self.guards.push(Guard { handlers, caught, depth });
            }
            Step::Fail(error) => return Err(error.clone()),
        }
        Ok(Flow::Onward)
    }

    fn leave_guards(&mut self, depth: usize) {
        while self.guards.pop_if(|guard| guard.depth >= depth).is_some() {
            self.machine.end_block();
        }
    }

    /// Leaves blocks until one has a handler for `error`, and returns where that begins.
    async fn catch(&mut self, error: Error) -> Result<Label> {
        while let Some(Guard { handlers, caught, .. }) = self.guards.pop() {
            let handler =
                handlers.iter().find(|(conditions, _)| conditions.iter().any(|own| own.catches(&error)));
            let Some((_, label)) = handler else {
                self.machine.end_block();
                continue;
            };
            self.machine.undo_block().await?;
            for (slot, text) in (caught..).zip([error.state.as_str(), &error.message]) {
                self.cells[slot] = Cell::new(Type::Text.into(), text.into());
            }
            self.caught.insert(caught, error);
            return Ok(*label);
        }
        Err(error)
    }

    async fn declare(
        &mut self,
        slot: Slot,
        ty: &Declaration,
        is_array: bool,
        default: &Option<Sql>,
    ) -> Result<()> {
        let mut shape = match ty {
            Declaration::Written(ty) => self.machine.shape(ty)?,
            Declaration::Like(Source { slot, field: None }) => self.cells[*slot].shape.clone(),
            Declaration::Like(source @ Source { slot, field: Some(field) }) => {
                self.field_shape(*slot, field, &self.read(source).ok_or_else(|| self.no_field(source))?.ty)
            }
            Declaration::Any => Shape::default(),
        };
        if let Some(element) = shape.ty.take_if(|ty| is_array && ty.element().is_none()) {
            // Casts know no arrays of domains.
            let rules = shape.rules.filter(|own| own.ends_with(')')).map(|own| own + "[]");
            shape = Shape { rules, collation: shape.collation, ..element.array().into() };
        }
        // As in PostgreSQL, a call's collation is its variables' too.
        shape.collation = self.cells[..self.code.parameters]
            .first()
            .and_then(|own| own.shape.collation)
            .or(shape.collation);
        self.machine.note_shape(&shape);
        self.cells[slot] = Cell::new(shape, Value::Null);
        let value = match default {
            Some(default) => self.evaluate(default).await?,
            None => self.cells[slot].held.clone(),
        };
        self.assign(&Source { slot, field: None }, value).await
    }

    async fn ask(&mut self, sql: &Sql, wanted: Wanted) -> Result<Answer> {
        let absent = Typed { ty: Type::Void, value: Value::Null };
        let read = |source: &Option<Source>| {
            source.as_ref().and_then(|own| self.read(own)).unwrap_or(absent.clone())
        };
        let (types, values): (Vec<_>, _) =
            sql.sources.iter().map(read).map(|own| (own.ty, own.value)).unzip();
        let mut own = self.collated(sql, &types);
        if let Some((precedence, plain)) = self.precedence.zip(own.as_deref().or(sql.variables.as_deref())) {
            own = Some(Arc::new(Variables { precedence, ..plain.clone() }));
        }
        let (text, number, variables) =
            (&sql.text, Some(sql.number), own.as_ref().or(sql.variables.as_ref()));
        let answer = self.machine.run(Request { text, number, variables, types, values, wanted }).await;
        // The binder has taken the name of a field that is missing for that of a table's column.
        answer.map_err(|error| {
            let is_blamed = |source: &&Source| {
                error.state == SqlState::UNDEFINED_TABLE
                    && error
                        .message
                        .ends_with(&format!("table \"{}\"", self.code.variables[source.slot].name))
                    && self.read(source).is_none()
            };
            sql.sources.iter().flatten().find(is_blamed).map(|own| self.no_field(own)).unwrap_or(error)
        })
    }

    /// Its variables, if any has a collation of its own.
    fn collated(&self, sql: &Sql, types: &[Type]) -> Option<Arc<Variables>> {
        let collations = sql.sources.iter().zip(types).map(|(source, ty)| {
            let Source { slot, field } = source.as_ref().filter(|_| ty.is_collatable())?;
            self.collation_of(*slot, field.as_deref())
        });
        collations.clone().flatten().next()?;
        let plain =
            sql.variables.as_deref().cloned().unwrap_or(Variables::new(Vec::new(), Precedence::Neither));
        Some(Arc::new(Variables { collations: collations.collect(), ..plain }))
    }

    async fn answer(&mut self, query: &Query, wanted: Wanted) -> Result<Answer> {
        let (text, given) = match query {
            Query::Written(sql) => return self.ask(sql, wanted).await,
            Query::Computed { text, values } => (self.evaluate(text).await?, values),
        };
        let null = || error!(NULL_NOT_ALLOWED, "query string argument of EXECUTE is null");
        let (script, mut types, mut values) =
            (text.to_text(&self.machine.context()).ok_or_else(null)?, vec![], vec![]);
        for value in given {
            let Typed { ty, value } = self.evaluate(value).await?;
            types.push(ty);
            values.push(value);
        }
        let (mut statements, mut answer) = (lg_syntax::statements(&script).peekable(), Answer::default());
        while let Some(text) = statements.next() {
            let wanted = if statements.peek().is_some() { Wanted::Count } else { wanted };
            let (types, values) = (types.clone(), values.clone());
            self.machine.step().await?;
            answer = self
                .machine
                .run(Request { text, number: None, variables: None, types, values, wanted })
                .await?;
        }
        Ok(answer)
    }

    pub(crate) async fn evaluate(&mut self, sql: &Sql) -> Result<Typed> {
        let mut answer = self.ask(sql, Wanted::First(2)).await?;
        let value = answer.rows.pop().and_then(|mut row| row.pop()).into();
        match answer.columns() {
            _ if !answer.rows.is_empty() => {
                Err(error!(CARDINALITY_VIOLATION, "query returned more than one row"))
            }
            [(_, ty)] => Ok(Typed { ty: ty.clone(), value }),
            columns => Err(error!(SYNTAX_ERROR, "query returned {} columns", columns.len())),
        }
    }

    async fn evaluate_as(&mut self, sql: &Sql, ty: &Type) -> Result<Value> {
        self.evaluate(sql).await?.converted(ty, &self.machine.context())
    }

    pub(crate) async fn holds(&mut self, condition: &Sql) -> Result<bool> {
        Ok(self.evaluate_as(condition, &Type::Bool).await? == Value::Bool(true))
    }

    fn note_count(&mut self, count: Option<u64>, sets_found: bool) {
        self.row_count = count.unwrap_or(0);
        if let Some(count) = count.filter(|_| sets_found) {
            self.cells[self.code.found].held.value = (count > 0).into();
        }
    }

    async fn run_statement(&mut self, query: &Query, into: Option<&Destination>) -> Result<()> {
        let written = if let Query::Written(sql) = query { Some(sql) } else { None };
        let counts_rows = into.is_some() && written.is_some() && self.has_extra("too_many_rows");
        let wanted = match into {
            // `EXECUTE` runs a query to its end, so the calls of its later rows are made too.
            Some(_) if written.is_none() => Wanted::All,
            Some(into) => Wanted::First(1 + usize::from(into.is_strict || counts_rows)),
            None if written.is_some() => Wanted::First(1),
            None => Wanted::Count,
        };
        let mut answer = self.answer(query, wanted).await?;
        self.note_count(answer.count, written.is_some() && !answer.is_definition);
        let Some(Destination { targets, is_strict }) = into else {
            return match (written, answer.outputs.take()) {
                (Some(sql), Some(outputs)) => self.take_outputs(sql, outputs, answer).await,
                (Some(_), None) if answer.columns.is_some() => {
                    Err(error!(SYNTAX_ERROR, "query has no destination for result data")
                        .with_detail("To discard the results of a SELECT, use PERFORM instead."))
                }
                _ => Ok(()),
            };
        };
        if answer.columns.is_none() {
            return Err(error!(SYNTAX_ERROR, "INTO used with a command that cannot return data"));
        } else if answer.rows.is_empty() && *is_strict {
            return Err(Error::new(SqlState(*b"P0002"), "query returned no rows"));
        } else if answer.count > Some(1) {
            let error = Error::new(SqlState(*b"P0003"), "query returned more than one row");
            if *is_strict || answer.is_write && written.is_some() {
                return Err(error);
            } else if counts_rows {
                self.report_extra("too_many_rows", error).await?;
            }
        }
        let first = std::mem::take(&mut answer.rows).into_iter().next();
        let row = first.unwrap_or_else(|| vec![Value::Null; answer.columns().len()]);
        self.assign_row(targets, Typed::row(answer.columns(), row)).await
    }

    /// A procedure's outputs go to the variables that were given for them.
    async fn take_outputs(&mut self, call: &Sql, outputs: Vec<Option<usize>>, answer: Answer) -> Result<()> {
        let values = Typed::row(answer.columns(), answer.rows.concat()).into_fields();
        for ((given, value), (name, _)) in outputs.into_iter().zip(values).zip(answer.columns()) {
            let target = given.and_then(|number| call.sources[number].as_ref());
            let Some(target) = target.filter(|own| !self.code.variables[own.slot].is_constant) else {
                return Err(error!(
                    SYNTAX_ERROR,
                    "procedure parameter \"{name}\" is an output parameter but corresponding argument is not writable"
                ));
            };
            self.assign(target, value).await?;
        }
        Ok(())
    }

    async fn next_item(&mut self, end: Label) -> Result<Option<Typed>> {
        let Some(own) = self.loops.get_mut(&end) else { return Ok(None) };
        let mut next = own.items.next();
        if let (None, Some(ty)) = (&next, &own.row_type) {
            own.items = records(ty.clone(), self.machine.fetch(end).await?);
            next = own.items.next();
        }
        Ok(next.inspect(|_| own.has_run = true))
    }

    async fn open(&mut self, items: &Items, end: Label) -> Result<Loop> {
        let (mut nulls, mut row_type) = (None, None);
        let are_elements = matches!(items, Items::Elements(_));
        let items: Values = match items {
            Items::Range { from, to, by, is_reversed } => {
                let mut numbers = [1; 3];
                for (number, sql) in numbers.iter_mut().zip([from, to].into_iter().chain(by)) {
                    let null =
                        || error!(NULL_NOT_ALLOWED, "a bound or the step of a FOR loop cannot be null");
                    *number = self.evaluate_as(sql, &Type::Int4).await?.as_int().ok_or_else(null)?;
                }
                let ([from, to, by], sign) = (numbers, if *is_reversed { -1 } else { 1 });
                if by <= 0 {
                    return Err(error!(
                        INVALID_PARAMETER_VALUE,
                        "BY value of FOR loop must be greater than zero"
                    ));
                }
                let numbers = (from * sign..=to * sign).step_by(by as usize);
                Box::new(
                    numbers.map(move |number| Typed { ty: Type::Int4, value: Value::Int(number * sign) }),
                )
            }
            Items::Rows(query) => {
                self.machine.close(end);
                let answer = self.answer(query, Wanted::InParts(end)).await?;
                if answer.columns.is_none() {
                    return Err(Error::new(
                        SqlState(*b"42P11"),
                        "cannot loop over a statement that returns no rows",
                    ));
                }
                let columns = answer.columns();
                nulls = answer.rows.is_empty().then(|| Typed::row(columns, vec![Value::Null; columns.len()]));
                let ty = Type::Record(Fields::named(columns.iter().cloned()));
                records(row_type.insert(ty).clone(), answer.rows)
            }
            Items::Elements(array) => {
                let Typed { ty, value } = self.evaluate(array).await?;
                if value.is_null() {
                    return Err(error!(NULL_NOT_ALLOWED, "FOREACH expression must not be null"));
                }
                let other =
                    || error!(DATATYPE_MISMATCH, "FOREACH expression must yield an array, not type {ty}");
                let ty = ty.element().ok_or_else(other)?.clone();
                Box::new(items_of(value).into_iter().map(move |value| Typed { ty: ty.clone(), value }))
            }
        };
        Ok(Loop { items, has_run: false, are_elements, nulls, row_type })
    }

    /// The result of a `RETURN` that has no value.
    fn outputs(&self) -> Value {
        let output = |slot: &Slot| self.cells[*slot].held.value.clone();
        match &self.code.outputs[..] {
            [] => "".into(),
            [only] if Some(&self.cells[*only].held.ty) == self.returns.ty.as_ref() => output(only),
            all => Value::Array(all.iter().map(output).collect()),
        }
    }

    async fn as_result(&mut self, given: Typed) -> Result<Value> {
        if let Some(Type::Record(wanted)) = &self.returns.ty
            && !given.value.is_null()
            && !matches!(&given.ty, Type::Record(own) if own.len() == wanted.len())
        {
            return Err(mismatch());
        }
        Ok(self.fitted(given, self.returns).await?.value)
    }

    /// PostgreSQL wants the very types from `RETURN QUERY`. Here others pass too, if that changes no value.
    fn check_needs_no_cast(&self, columns: &[(String, Type)]) -> Result<()> {
        let wanted = match &self.returns.ty {
            Some(Type::Record(fields)) => &fields[..],
            other => other.as_slice(),
        };
        let suits = |((_, given), wanted): (&(String, Type), &Type)| {
            let is_float = |ty: &Type| matches!(ty.element().unwrap_or(ty), Type::Float4 | Type::Float8);
            matches!(given.element().unwrap_or(given), Type::Record(_))
                || given.unlimited() == wanted.unlimited()
                || Coercion::Implicit.allows(given, wanted) && !is_float(wanted)
        };
        if columns.iter().zip(wanted).all(suits) { Ok(()) } else { Err(mismatch()) }
    }

    /// Each row is one result, or else its one column is.
    async fn results_in(&mut self, mut answer: Answer) -> Result<Vec<Value>> {
        let rows = std::mem::take(&mut answer.rows);
        let row_type = Type::Record(Fields::named(answer.columns().iter().cloned()));
        let is_row = |ty: &Type| matches!(ty, Type::Record(_));
        let only = match (&self.returns.ty, answer.columns()) {
            (Some(Type::Record(fields)), [(_, ty)])
                if is_row(ty) && !matches!(&fields[..], [own] if is_row(own)) =>
            {
                Some(ty)
            }
            (Some(Type::Record(fields)), columns) if fields.len() == columns.len() => None,
            (Some(wanted), [(_, ty)]) if !is_row(wanted) => Some(ty),
            _ => return Err(mismatch()),
        };
        let mut results = Vec::with_capacity(rows.len());
        for mut row in rows {
            lg_memory::check()?;
            let value = if only.is_some() { row.pop().into() } else { row.into() };
            results.push(self.as_result(Typed { ty: only.unwrap_or(&row_type).clone(), value }).await?);
        }
        Ok(results)
    }
}

fn mismatch() -> Error {
    error!(DATATYPE_MISMATCH, "structure of the result does not match the function's result type")
}
