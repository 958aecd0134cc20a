//! Runs a subquery that reads the outer row, as a query of its own on the same snapshot.
//!
//! It runs either for each row, planned with that row's values in place so that it reads only the keys that they select,
//! or once for many rows, [unnested](crate::optimize::unnest). Whichever would read less is chosen for each batch.

mod guarded;

use std::sync::Arc;

use arrow::array::{Array, AsArray, UInt32Array};
use arrow::datatypes::{Int32Type, SchemaRef};
use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::{Error, Result, SqlState, shrunk};
use lg_value::{Expr, Type, Value};

use super::{Worker, choices, positions};
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::eval::Evaluator;
use crate::optimize::{distinct, unnest};
use crate::plan::{Column, Id, JoinKind, Names, Plan, Rooted, expr};
use crate::statement::Statement;

/// Planning and starting a query takes as long as reading this many rows.
const START_ROWS: u64 = 2000;
/// Fewer rows are not worth planning twice for.
const FEW_ROWS: usize = 8;
/// Of the outer rows that are answered at once, and of their answers. Past the second they are run one by one.
const MOST_BYTES: [usize; 2] = [8 << 20, 64 << 20];
/// What an outer row takes while it is answered, as values, as a case and in joins.
const CASE_BYTES: usize = 512;
/// Those answered at once take no more than one of this many shares of the free memory.
const SHARES: usize = 16;

/// Makes a subquery answer for a table of cases.
type Rewrite = fn(Plan, &[Column], Batch, &mut Names, &Evaluator) -> Option<Plan>;

struct Apply {
    statement: Arc<Statement>,
    kind: JoinKind,
    /// The operator and all beneath it have taken the columns' numbers below this.
    next_id: Id,
    inner: Rooted,
    /// The outer columns that it reads, and their positions.
    params: Vec<Column>,
    read: Vec<usize>,
    /// The positions of the outer columns that are passed on, and the columns that follow them.
    kept: Vec<usize>,
    added: Vec<Column>,
}

pub fn apply(worker: &Worker, kind: &JoinKind, inner: &Plan, plan: &Plan) -> Result<Batches> {
    lg_memory::check()?;
    let mut inner = inner.clone();
    let guard = matches!(kind, JoinKind::Try(_))
        .then(|| expr::all(inner.take_input(0).op.exprs().into_iter().cloned().collect()));
    let (outer, read) = (&plan.inputs[0].output, inner.outer_ids());
    let (passed, added): (Vec<Column>, Vec<Column>) =
        plan.output.iter().cloned().partition(|column| outer.contains(column));
    let params: Vec<_> = outer.iter().filter(|column| read.contains(&column.id)).cloned().collect();
    let mut apply = Apply {
        statement: worker.site.statement()?,
        kind: kind.clone(),
        next_id: plan.next_id(),
        inner: Rooted {
            plan: inner,
            columns: added.iter().filter(|own| !plan.op.defined().contains(own)).cloned().collect(),
        },
        read: positions(&params, outer)?,
        kept: positions(&passed, outer)?,
        params,
        added,
    };
    let (mut input, schema) = (worker.start(&plan.inputs[0])?, batch::schema(batch::types(outer)));
    if !apply.params.is_empty() {
        choices::hold(&mut apply.inner, &apply.statement);
    }
    if let Some(guard) = guard {
        return Ok(apply.guarded(input, schema, expr::positioned(&guard, outer)?, worker.site.eval.clone()));
    }
    Ok(Box::pin(try_stream! {
        // Each time that all rows are answered at once, more are gathered for the next.
        let mut wanted = 1;
        while let Some(batch) = gather(&mut input, wanted, &schema).await? {
            let (values, outer) = (batch.select(&apply.read).to_rows(batch::types(&apply.params))?, batch.select(&apply.kept));
            let answers = apply.at_once(&values, unnest).await?;
            wanted = if answers.is_some() { 8 * batch.rows } else { 1 };
            match answers {
                Some(answers) => {
                    for batch in answers.beside(&outer, &apply)? {
                        yield batch?;
                    }
                }
                None => {
                    for await batch in apply.one_by_one(&outer, &values) {
                        yield batch?;
                    }
                }
            }
        }
    }))
}

/// At least `wanted` rows, unless there are no more or they are too large.
async fn gather(input: &mut Batches, wanted: usize, schema: &SchemaRef) -> Result<Option<Batch>> {
    let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while rows < wanted
        && bytes < MOST_BYTES[0]
        && (rows == 0 || lg_memory::has_room(SHARES * CASE_BYTES * rows))
        && let Some(batch) = input.try_next().await?
    {
        (rows, bytes) = (rows + batch.rows, bytes + batch.bytes() + 8 * batch.rows);
        batches.push(batch);
    }
    (rows > 0).then(|| Batch::concat(batches, schema)).transpose()
}

impl Apply {
    fn for_row(&self, values: &[Value]) -> Rooted {
        let mut query = self.inner.clone();
        let value_of = |id| {
            let at = expr::position(id, &self.params).ok().filter(|_| lg_memory::check().is_ok())?;
            Some(Expr::constant(values[at].clone(), self.params[at].ty.clone()))
        };
        query.plan.each_expr(&mut |expr| expr::substitute(expr, value_of));
        query
    }

    /// What a row gets instead of the subquery's rows, if anything.
    fn filler(&self, matched: bool) -> Option<Vec<Value>> {
        match self.kind {
            JoinKind::Mark(_) => Some(vec![Value::Bool(matched); self.added.len()]),
            JoinKind::Left if !matched => Some(vec![Value::Null; self.added.len()]),
            _ => None,
        }
    }

    fn one_by_one<'a>(
        &'a self,
        outer: &'a Batch,
        values: &'a [Vec<Value>],
    ) -> impl futures::Stream<Item = Result<Batch>> + 'a {
        try_stream! {
            for (row, values) in values.iter().enumerate() {
                let beside = |right: Batch| side_by_side(outer.take(&UInt32Array::from_value(row as u32, right.rows))?, right);
                let most = (BATCH_BYTES / outer.slice(row, 1).row_bytes()).max(1);
                let (mut rows, mut matched) = (self.statement.nested(self.for_row(values)), false);
                while let Some(right) = rows.try_next().await? {
                    matched = true;
                    if !self.kind.shows()[1] {
                        break;
                    }
                    for right in right.chunks(most, BATCH_BYTES) {
                        yield beside(right)?;
                    }
                }
                if let Some(filler) = self.filler(matched) {
                    yield beside(Batch::from_rows(batch::types(&self.added), &[filler])?)?;
                }
            }
        }
    }

    /// `None` if the rows are better run one by one.
    async fn at_once(&self, values: &[Vec<Value>], rewrite: Rewrite) -> Result<Option<Answers>> {
        if values.len() < shrunk(FEW_ROWS, 2) {
            return Ok(None);
        }
        let (cases, case_of) = distinct(values);
        let mut names = self.statement.names();
        names.skip_to(self.next_id);
        let number = names.column("case", Type::Int4);
        let columns = [std::slice::from_ref(&number), &self.params].concat();
        let table = Batch::from_rows(batch::types(&columns), &cases)?;
        let Some(mut plan) = rewrite(
            self.inner.plan.clone(),
            &columns,
            table,
            &mut names,
            &self.statement.request.evaluator(),
        ) else {
            return Ok(None);
        };
        if !self.kind.shows()[1] {
            plan = plan.aggregate(vec![(number.clone(), number.expr())], Vec::new());
        }
        let query = Rooted { plan, columns: [&[number], &self.inner.columns[..]].concat() };
        let each = START_ROWS + self.statement.rows_read(self.for_row(&values[values.len() / 2])).await?;
        if self.statement.rows_read(query.clone()).await? > each * values.len() as u64 {
            return Ok(None);
        }
        let (schema, memory) =
            (batch::schema(batch::types(&query.columns)), self.statement.budget.reservation());
        let (mut rows, mut batches) = (self.statement.nested(query), Vec::new());
        loop {
            match rows.try_next().await {
                Ok(Some(batch))
                    if memory.size() < MOST_BYTES[1] && memory.try_grow(2 * batch.bytes()).is_ok() =>
                {
                    batches.push(batch)
                }
                Ok(None) => break,
                // It computes more than single runs do, so they may not meet this value or need this much memory.
                Err(error) if !is_avoidable(&error) => return Err(error),
                _ => return Ok(None),
            }
        }
        let mut rows = Batch::concat(batches, &schema)?;
        let (numbers, mut of_case) = (rows.columns.remove(0), vec![Vec::new(); cases.len()]);
        for (row, &number) in (0..numbers.len() as u32).zip(numbers.as_primitive::<Int32Type>().values()) {
            of_case[number as usize].push(row);
        }
        Ok(Some(Answers { rows, of_case, case_of }))
    }
}

/// Another way to the same answer may not meet it.
fn is_avoidable(error: &Error) -> bool {
    error.state == SqlState::OUT_OF_MEMORY || lg_value::catch(error.clone()).is_ok()
}

/// The subquery's rows for many outer rows.
struct Answers {
    rows: Batch,
    of_case: Vec<Vec<u32>>,
    case_of: Vec<usize>,
}

impl Answers {
    /// In the order of the outer rows.
    fn beside<'a>(
        &'a self,
        outer: &'a Batch,
        apply: &Apply,
    ) -> Result<impl Iterator<Item = Result<Batch>> + 'a> {
        let (shows, keeps) = (apply.kind.shows()[1], apply.kind.keeps()[0]);
        let marks = [false, true].map(|matched| apply.filler(matched).unwrap_or_default());
        let right =
            if shows { self.rows.clone() } else { Batch::from_rows(batch::types(&apply.added), &marks)? };
        let partners = move |(row, &case): (u32, &usize)| {
            let own = &self.of_case[case];
            let filler = if shows {
                (keeps && own.is_empty()).then_some(None)
            } else {
                Some(Some(u32::from(!own.is_empty())))
            };
            own.iter()
                .filter(move |_| shows)
                .copied()
                .map(Some)
                .chain(filler)
                .map(move |partner| (row, partner))
        };
        let mut pairs = (0..).zip(&self.case_of).flat_map(partners);
        let most = (BATCH_BYTES / (outer.copied_row_bytes() + right.copied_row_bytes())).clamp(1, BATCH_ROWS);
        Ok(std::iter::from_fn(move || {
            let (rows, partners): (Vec<u32>, Vec<Option<u32>>) = pairs.by_ref().take(most).unzip();
            (!rows.is_empty()).then(|| side_by_side(outer.take(&rows.into())?, right.take(&partners.into())?))
        }))
    }
}

fn side_by_side(mut left: Batch, right: Batch) -> Result<Batch> {
    left.columns.extend(right.columns);
    Ok(left)
}
