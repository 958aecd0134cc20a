//! Runs the steps of a shortcut. Each takes all its rows at once, so that their lookups travel together.

use std::cmp::Ordering;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use lg_query::by_rows;
use lg_query::plan::{Aggregate, Column, JoinKind, Op, SetCall, SortKey, Source, Window};
use lg_query::shortcut::Step;
use lg_types::{Error, HashMap, HashSet, Key, Result, shrunk};
use lg_value::{Expr, Value, key};

use super::Values;
use super::trial::{Stop, Trial, Tried};

/// A row, after the place of the one that it was made from.
pub(super) type Tagged = (usize, Values);

/// What each way of a choice may spend in the first round, and for each row that it is given.
const FIRST_ROUND: usize = 200;
const FIRST_ROUND_EACH: usize = 8;
const ROUND_GROWTH: usize = 6;
const REFILL_GROWTH: usize = 4;
/// A copy of a row counts once more for each of these.
const COPIED_ROW_BYTES: usize = 4096;

/// Equal for values that are not distinct.
fn identity<'a>(columns: impl Iterator<Item = &'a Column>, values: &[Value]) -> Key {
    let values: Vec<_> = columns.zip(values).map(|(column, value)| value.comparable(&column.ty)).collect();
    key::encode(values.iter().map(|value| &**value))
}

fn with<'a>(
    row: &Values,
    columns: impl Iterator<Item = &'a Column>,
    values: impl IntoIterator<Item = Value>,
) -> Values {
    let mut row = row.clone();
    columns.zip(values).for_each(|(column, value)| row[column.id] = value);
    row
}

impl Trial<'_> {
    pub fn value(&self, expr: &Expr, row: &[Value]) -> Result<Value> {
        expr.eval(&self.env(row))
    }

    pub fn values<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, row: &[Value]) -> Result<Values> {
        exprs.into_iter().map(|expr| self.value(expr, row)).collect()
    }

    /// What the steps make of each row comes in the order of those rows, and keeps its tag.
    pub fn run<'a>(
        &'a mut self,
        steps: &'a [Step],
        mut rows: Vec<Tagged>,
    ) -> BoxFuture<'a, Tried<Vec<Tagged>>> {
        Box::pin(async move {
            for (place, step) in steps.iter().enumerate() {
                rows = match step {
                    _ if rows.is_empty() => break,
                    Step::Filter(condition) => self.filter(condition, rows)?,
                    Step::Compute(column, value) => {
                        let value = &*value.settled(rows.len(), &self.execution.arguments.params);
                        for (_, row) in &mut rows {
                            row[*column] = self.value(value, row)?;
                        }
                        rows
                    }
                    Step::Walk(walk) => self.walk_before(walk, steps.get(place + 1), rows).await?,
                    Step::Choice { ways, best } => self.choose(ways, best, rows).await?,
                    _ => self.for_each(step, rows).await?,
                };
            }
            Ok(rows)
        })
    }

    fn filter(&self, condition: &Expr, rows: Vec<Tagged>) -> Result<Vec<Tagged>> {
        let condition = condition.settled(rows.len(), &self.execution.arguments.params);
        let passes = |row: &Values| condition.is_true(&self.env(row));
        rows.into_iter()
            .filter_map(|row| passes(&row.1).map(|passes| passes.then_some(row)).transpose())
            .collect()
    }

    /// Gives each way the same allowance in turn, and a larger one in each round, until one finishes.
    async fn choose(
        &mut self,
        ways: &[Vec<Step>],
        best: &AtomicUsize,
        rows: Vec<Tagged>,
    ) -> Tried<Vec<Tagged>> {
        let (allowed, spent, first) = (self.allowed, self.spent, best.load(Relaxed));
        let mut open: Vec<_> =
            [first].into_iter().chain((0..ways.len()).filter(|&way| way != first)).collect();
        let mut round = shrunk(FIRST_ROUND + FIRST_ROUND_EACH * rows.len(), 2);
        loop {
            for way in open.clone() {
                (self.spent, self.allowed) =
                    (spent, if open.len() == 1 { allowed } else { allowed.min(spent + round) });
                let tried = self.run(&ways[way], rows.clone()).await;
                self.allowed = allowed;
                match tried {
                    Err(Stop::Spent) if open.len() > 1 => {}
                    Err(Stop::Hopeless) if open.len() > 1 => open.retain(|&other| other != way),
                    Ok(rows) if way != first => {
                        best.store(way, Relaxed);
                        return Ok(rows);
                    }
                    settled => return settled,
                }
            }
            if spent + round >= allowed {
                return Err(Stop::Spent);
            }
            round *= ROUND_GROWTH;
        }
    }

    /// What `steps` make of each of `rows`.
    async fn apart(&mut self, steps: &[Step], rows: &[Tagged]) -> Tried<Vec<Vec<Values>>> {
        let mut each = vec![Vec::new(); rows.len()];
        let made = self.run(steps, rows.iter().map(|(_, row)| row.clone()).enumerate().collect()).await?;
        made.into_iter().for_each(|(place, row)| each[place].push(row));
        Ok(each)
    }

    /// Runs a step that treats each row by itself, once the steps inside it have run for all.
    async fn for_each(&mut self, step: &Step, rows: Vec<Tagged>) -> Tried<Vec<Tagged>> {
        let mut inner = Vec::new();
        match step {
            Step::Join { steps, .. } | Step::Over { steps, .. } | Step::Recursive { first: steps, .. } => {
                inner = self.apart(steps, &rows).await?
            }
            Step::Union(sides) => {
                inner.resize(rows.len(), Vec::new());
                for side in sides {
                    inner
                        .iter_mut()
                        .zip(self.apart(side, &rows).await?)
                        .for_each(|(all, own)| all.extend(own));
                }
            }
            _ => {}
        }
        let (mut inner, mut all) = (inner.into_iter(), Vec::with_capacity(rows.len()));
        for (tag, row) in rows {
            let found = inner.next().unwrap_or_default();
            let known = found.len().max(1);
            let made = match step {
                Step::Join { kind, .. } => joined(kind, row, found),
                Step::Over { op: Op::Aggregate(aggregate), .. } => self.aggregate(aggregate, &row, found)?,
                Step::Over { op: Op::Sort { keys, .. }, .. } => self.sort(keys, found)?,
                Step::Over { op: op @ Op::Window(window), .. } => self.over_window(op, window, found)?,
                Step::Refill { length, limit, source, then } => {
                    self.refill(*length, limit, source, then, row).await?
                }
                Step::Over { op: Op::Limit { offset, count }, .. } => {
                    let [skip, take] = self.window(offset, count, &row)?;
                    found.into_iter().skip(skip).take(take).collect()
                }
                Step::Values { columns, rows } => {
                    let make = |exprs| Ok(with(&row, columns.iter(), self.values(exprs, &row)?));
                    rows.iter().take(self.too_many() + 1).map(make).collect::<Result<_>>()?
                }
                Step::Held { source, columns } => self.held(source, columns, &row)?,
                Step::Expand { calls, ordinal } => self.expand(calls, ordinal, &row)?,
                Step::Recursive { table, columns, distinct, next, .. } => {
                    self.recurse(*table, columns, *distinct, next, row, found).await?
                }
                Step::Union(_) => found,
                _ => return Err(Error::internal("a shortcut has a step that cannot run").into()),
            };
            self.spend(made.len().saturating_sub(known)).await?;
            all.extend(made.into_iter().map(|row| (tag, row)));
        }
        Ok(all)
    }

    /// How many rows a limit skips and takes. The engine has the errors for negative ones.
    pub fn window(&self, offset: &Expr, count: &Expr, row: &[Value]) -> Tried<[usize; 2]> {
        let number = |expr, default| match self.value(expr, row)? {
            Value::Int(number) => usize::try_from(number).map_err(|_| Stop::Hopeless),
            _ => Ok(default),
        };
        Ok([number(offset, 0)?, number(count, usize::MAX)?])
    }

    fn sort(&self, keys: &[SortKey], rows: Vec<Values>) -> Result<Vec<Values>> {
        let keyed = |row: Values| Ok((self.values(keys.iter().map(|key| &key.expr), &row)?, row));
        let mut rows = rows.into_iter().map(keyed).collect::<Result<Vec<_>>>()?;
        rows.sort_by(|(a, _), (b, _)| {
            let mut orders =
                keys.iter().zip(a.iter().zip(b)).map(|(key, (a, b))| by_rows::compare(key, a, b));
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        });
        Ok(rows.into_iter().map(|(_, row)| row).collect())
    }

    fn over_window(&self, op: &Op, window: &Window, rows: Vec<Values>) -> Result<Vec<Values>> {
        let Window { partition, order, calls } = window;
        let keys =
            Vec::from_iter(partition.iter().cloned().map(SortKey::ascending).chain(order.iter().cloned()));
        let (mut rows, exprs) = (self.sort(&keys, rows)?, op.exprs());
        let inputs =
            rows.iter().map(|row| self.values(exprs.iter().copied(), row)).collect::<Result<Vec<_>>>()?;
        let context = self.session.by_present_settings(&self.execution.arguments.context);
        for (row, values) in rows.iter_mut().zip(by_rows::window(op.clone(), &inputs, context)?) {
            calls.iter().zip(values).for_each(|((column, _), value)| row[column.id] = value);
        }
        Ok(rows)
    }

    async fn refill(
        &mut self,
        length: usize,
        [offset, count]: &[Expr; 2],
        source: &[Step],
        then: &[Step],
        mut row: Values,
    ) -> Tried<Vec<Values>> {
        let [skip, take] = self.window(offset, count, &row)?;
        let (wanted, spent) = (skip.saturating_add(take), self.spent);
        let mut asked = wanted.saturating_mul(2);
        loop {
            (row[length], self.spent) = (Value::Int(asked.try_into().unwrap_or(i64::MAX)), spent);
            let found = self.run(source, vec![(0, row.clone())]).await?;
            let (is_all, left) = (found.len() < asked, self.run(then, found).await?);
            if is_all || left.len() >= wanted {
                return Ok(left.into_iter().map(|(_, row)| row).collect());
            }
            asked = asked.saturating_mul(REFILL_GROWTH);
        }
    }

    fn aggregate(
        &self,
        Aggregate { keys, calls, .. }: &Aggregate,
        given: &Values,
        rows: Vec<Values>,
    ) -> Result<Vec<Values>> {
        let (mut made, mut places, mut groups) = (Vec::new(), HashMap::default(), Vec::new());
        let columns = || keys.iter().map(|(column, _)| column);
        for row in &rows {
            let values = self.values(keys.iter().map(|(_, key)| key), row)?;
            groups.push(*places.entry(identity(columns(), &values)).or_insert_with(|| {
                made.push(with(given, columns(), values));
                made.len() - 1
            }));
        }
        made.extend((keys.is_empty() && rows.is_empty()).then(|| given.clone()));
        let arguments = &self.execution.arguments;
        for (column, call) in calls {
            let (mut inputs, mut own) = (Vec::new(), Vec::new());
            for (row, &group) in rows.iter().zip(&groups) {
                if self.env(row).passes(call.filter.as_ref())? {
                    inputs.push(self.values(by_rows::inputs(call), row)?);
                    own.push(group);
                }
            }
            let values = by_rows::reduce(
                call,
                &column.ty,
                (&own, made.len()),
                &inputs,
                self.session.by_present_settings(&arguments.context),
            )?;
            made.iter_mut().zip(values).for_each(|(row, value)| row[column.id] = value);
        }
        Ok(made)
    }

    fn held(&self, source: &Source, columns: &[(Column, usize)], row: &Values) -> Tried<Vec<Values>> {
        let held = match source {
            Source::Shared(index) => self.execution.results.given.get(index).map(|rows| &**rows),
            Source::Working(table) => {
                self.working.iter().rfind(|(own, _)| own == table).map(|(_, rows)| rows)
            }
            Source::System { .. } | Source::Cases => None,
        };
        let beside = |held: &Values| {
            with(
                row,
                columns.iter().map(|(column, _)| column),
                columns.iter().map(|(_, at)| held[*at].clone()),
            )
        };
        Ok(held.ok_or(Stop::Hopeless)?.iter().take(self.too_many() + 1).map(beside).collect())
    }

    fn expand(
        &self,
        calls: &[(Column, SetCall)],
        ordinal: &Option<Column>,
        row: &Values,
    ) -> Tried<Vec<Values>> {
        // Each item gets a copy of the row, which may hold the very array that they come from.
        let most = self.too_many() / (1 + row.iter().map(Value::bytes).sum::<usize>() / COPIED_ROW_BYTES);
        let (mut made, context) =
            (Vec::<Values>::new(), self.session.by_present_settings(&self.execution.arguments.context));
        for (column, call) in calls {
            let items = by_rows::items(call, |arg| self.value(arg, row), most + 1, context)?;
            (items.len() <= most).then_some(()).ok_or(Stop::Spent)?;
            made.resize(made.len().max(items.len()), row.clone());
            made.iter_mut().zip(items).for_each(|(row, item)| row[column.id] = item);
        }
        if let Some(ordinal) = ordinal {
            made.iter_mut().zip(1i64..).for_each(|(row, number)| row[ordinal.id] = number.into());
        }
        Ok(made)
    }

    async fn recurse(
        &mut self,
        table: usize,
        columns: &[Column],
        distinct: bool,
        next: &[Step],
        given: Values,
        mut round: Vec<Values>,
    ) -> Tried<Vec<Values>> {
        /// A round's lookups wait for the last round's, which costs as much as this many rows.
        const ROUND: usize = 16;
        let (mut all, mut seen) = (Vec::new(), HashSet::default());
        loop {
            let own = |row: Values| Values::from_iter(columns.iter().map(|column| row[column.id].clone()));
            let mut working: Vec<_> = round.into_iter().map(own).collect();
            working.retain(|row| !distinct || seen.insert(identity(columns.iter(), row)));
            if working.is_empty() {
                return Ok(all);
            }
            self.spend(ROUND + working.len()).await?;
            all.extend(working.iter().map(|row| with(&given, columns.iter(), row.iter().cloned())));
            self.working.push((table, working));
            let made = self.run(next, vec![(0, given.clone())]).await;
            self.working.pop();
            round = made?.into_iter().map(|(_, row)| row).collect();
        }
    }
}

fn joined(kind: &JoinKind, mut row: Values, matches: Vec<Values>) -> Vec<Values> {
    match kind {
        JoinKind::Mark(mark) => row[mark.id] = (!matches.is_empty()).into(),
        _ if kind.shows()[1] && !matches.is_empty() => return matches,
        _ if kind.keeps()[0] != matches.is_empty() => return Vec::new(),
        _ => {}
    }
    vec![row]
}
