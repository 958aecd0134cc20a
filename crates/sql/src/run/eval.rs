//! Evaluates expressions that may call the session, as `nextval` and `lease_acquire` do.
//!
//! Evaluation cannot wait, and those calls must. So an attempt stops at the first call that has no answer
//! yet; the session makes the call, and tries again with one more answer. A call in a branch of `CASE` that
//! is not taken is therefore never made. All else that could change between attempts is noted among the answers
//! too, so that each attempt goes the way of the last.

use std::cell::{Cell, RefCell};

use lg_query::plan::expr::{ONLY_ROW, only_row};
use lg_query::{Effect, System};
use lg_types::{Error, Result, SqlState};
use lg_value::{Context, Env, Expr, Inputs, Kind, Value};
use smallvec::SmallVec;

use super::{Arguments, Values};
use crate::call::{self, Call, Request};
use crate::driver::Executor;
use crate::session::Session;
use crate::system::Viewer;

pub(super) struct Evaluation<'a> {
    session: &'a Session,
    inputs: Inputs<'a>,
    /// It follows `set_config`, also within a statement.
    context: Context,
    /// Those that this expression's own calls have replaced, each with the number of answers before that call.
    replaced: &'a [(usize, Context)],
    /// In the order in which the expression asks for them.
    answers: RefCell<Answers>,
    asked: Cell<usize>,
    unanswered: Cell<Option<(usize, Request)>>,
}

type Answers = Vec<Result<Value>>;

enum Step {
    Done(Value),
    Asks(usize, Request),
}

impl<'a> Evaluation<'a> {
    /// By itself it serves expressions that make no call that acts.
    pub fn new(session: &'a Session, inputs: Inputs<'a>) -> Evaluation<'a> {
        let (context, (answers, asked, unanswered)) =
            (session.by_present_settings(inputs.context), Default::default());
        Evaluation { session, inputs, context, replaced: &[], answers, asked, unanswered }
    }

    pub fn passes(&self, condition: Option<&Expr>) -> Result<bool> {
        condition.map_or(Ok(true), |condition| condition.is_true(self))
    }

    fn next_answer(&self) -> Option<Result<Value>> {
        self.answers.borrow().get(self.asked.replace(self.asked.get() + 1)).cloned()
    }
}

impl Env for Evaluation<'_> {
    fn column(&self, position: usize) -> Result<Value> {
        self.inputs.column(position)
    }

    fn lend(&self, position: usize) -> Option<&Value> {
        self.inputs.row.get(position)
    }

    fn params(&self) -> &[Value] {
        self.inputs.params
    }

    fn context(&self) -> &Context {
        let earlier = self.replaced.iter().find(|(answers, _)| self.asked.get() <= *answers);
        earlier.map_or(&self.context, |(_, context)| context)
    }

    fn volatile(&self, draw: &dyn Fn() -> Result<Value>) -> Result<Value> {
        self.next_answer().unwrap_or_else(|| {
            let answer = draw();
            self.answers.borrow_mut().push(answer.clone());
            answer
        })
    }

    fn external(&self, id: usize, args: &[Expr]) -> Result<Value> {
        let mut values = Vec::with_capacity(args.len());
        for arg in args {
            values.push(arg.eval(self)?);
        }
        if id == ONLY_ROW {
            return only_row(&values);
        } else if call::effect_of_call(id) == Effect::None {
            return self.volatile(&|| Viewer::of(self.session).call(id, &values));
        } else if let Some(answer) = self.next_answer() {
            return answer;
        }
        self.unanswered.set(Some((id, Request::new(Call::numbered(id)?, args, values, &self.inputs))));
        Err(Error::new(SqlState::INTERNAL_ERROR, String::new()))
    }
}

pub fn count_calls(exprs: &[Expr]) -> usize {
    exprs
        .iter()
        .map(|expr| {
            usize::from(matches!(expr.kind, Kind::External(id) if call::effect_of_call(id) != Effect::None))
                + count_calls(&expr.args)
        })
        .sum()
}

/// Whether `exprs` are the columns of a row of this width, in order.
pub(super) fn is_whole_row(exprs: &[Expr], width: usize) -> bool {
    exprs.len() == width && exprs.iter().enumerate().all(|(place, expr)| expr.kind == Kind::Column(place))
}

/// Whether the only call that acts in this select list acquires a lease, so that all its rows can acquire together.
pub fn acquires_together(exprs: &[Expr]) -> bool {
    let acquires = |expr: &Expr| matches!(expr.kind, Kind::External(id) if Call::numbered(id).is_ok_and(Call::is_acquire));
    exprs.iter().any(|expr| expr.any(&mut { acquires })) && count_calls(exprs) == 1
}

impl Executor<'_> {
    pub(super) fn env<'a>(&'a self, inputs: Inputs<'a>) -> Evaluation<'a> {
        Evaluation::new(self.session, inputs)
    }

    pub fn compute(&self, expr: &Expr, inputs: Inputs) -> Result<Value> {
        expr.eval(&self.env(inputs))
    }

    pub(super) fn passes(
        &self,
        condition: Option<&Expr>,
        row: &[Value],
        arguments: &Arguments,
    ) -> Result<bool> {
        self.env(arguments.over(row)).passes(condition)
    }

    fn step(
        &self,
        expr: &Expr,
        inputs: Inputs,
        answers: &mut Answers,
        replaced: &[(usize, Context)],
    ) -> Result<Step> {
        let attempt =
            Evaluation { answers: RefCell::new(std::mem::take(answers)), replaced, ..self.env(inputs) };
        let result = expr.eval(&attempt);
        *answers = attempt.answers.into_inner();
        match attempt.unanswered.take() {
            Some((id, request)) => Ok(Step::Asks(id, request)),
            None => result.map(Step::Done),
        }
    }

    pub(super) fn passing(
        &self,
        condition: &Expr,
        rows: Vec<Values>,
        arguments: &Arguments,
    ) -> Result<Vec<Values>> {
        let condition = &*condition.settled(rows.len(), &arguments.params);
        let kept =
            |row: Values| self.passes(Some(condition), &row, arguments).map(|passes| passes.then_some(row));
        rows.into_iter().filter_map(|row| kept(row).transpose()).collect()
    }

    /// `rows_left` counts this row and those like it that follow, for which a sequence is asked at once.
    pub async fn evaluate(&mut self, expr: &Expr, inputs: Inputs<'_>, rows_left: usize) -> Result<Value> {
        let (mut answers, mut replaced) = (Vec::new(), Vec::new());
        loop {
            match self.step(expr, inputs, &mut answers, &replaced)? {
                Step::Done(value) => return Ok(value),
                Step::Asks(id, request) => {
                    if Call::numbered(id)? == Call::SetConfig {
                        replaced.push((answers.len(), self.session.by_present_settings(inputs.context)));
                    }
                    let answer = self.call(request, rows_left).await?;
                    // The call was the whole expression, so another attempt would only repeat its answer.
                    if matches!(expr.kind, Kind::External(own) if own == id) && count_calls(&expr.args) == 0 {
                        return Ok(answer);
                    }
                    answers.push(Ok(answer));
                }
            }
        }
    }

    pub async fn evaluate_all(
        &mut self,
        exprs: &[impl std::borrow::Borrow<Expr>],
        inputs: Inputs<'_>,
        rows_left: usize,
    ) -> Result<Values> {
        let mut values = Vec::with_capacity(exprs.len());
        for expr in exprs {
            let expr: &Expr = expr.borrow();
            values.push(match expr.kind {
                Kind::Column(_) => expr.eval(&inputs)?,
                _ => self.evaluate(expr, inputs, rows_left).await?,
            });
        }
        Ok(values)
    }

    /// Replaces each row by the values of `exprs` over it.
    pub async fn project(
        &mut self,
        exprs: &[Expr],
        rows: &mut [Values],
        arguments: &Arguments,
    ) -> Result<()> {
        if rows.len() > 1 && acquires_together(exprs) {
            return Box::pin(self.project_acquiring(exprs, rows, arguments)).await;
        }
        if rows.first().is_some_and(|row| is_whole_row(exprs, row.len())) {
            return Ok(());
        }
        let settled =
            SmallVec::<[_; 8]>::from_iter(exprs.iter().map(|own| own.settled(rows.len(), &arguments.params)));
        for (rows_left, row) in (1..=rows.len()).rev().zip(rows) {
            *row = self.evaluate_all(&settled, arguments.over(row), rows_left).await?;
        }
        Ok(())
    }

    async fn project_acquiring(
        &mut self,
        exprs: &[Expr],
        rows: &mut [Values],
        arguments: &Arguments,
    ) -> Result<()> {
        let (mut requests, mut askers, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for (row_number, row) in rows.iter().enumerate() {
            let mut result = Vec::with_capacity(exprs.len());
            for (column, expr) in exprs.iter().enumerate() {
                let mut answers = Vec::new();
                result.push(match self.step(expr, arguments.over(row), &mut answers, &[])? {
                    Step::Done(value) => value,
                    Step::Asks(_, request) => {
                        requests.push(request);
                        askers.push((row_number, column, answers));
                        Value::Null
                    }
                });
            }
            results.push(result);
        }
        for ((row, column, mut answers), token) in askers.into_iter().zip(self.acquire_all(&requests).await?)
        {
            answers.push(Ok(Value::Int(token.0 as i64)));
            if let Step::Done(value) =
                self.step(&exprs[column], arguments.over(&rows[row]), &mut answers, &[])?
            {
                results[row][column] = value;
            }
        }
        rows.swap_with_slice(&mut results);
        Ok(())
    }
}
