//! Fires triggers (journal/triggers.md).
//!
//! A write that has any calls [`Executor::before_write`], then [`Executor::before_row`] and [`Executor::after_row`] for
//! each row, and then [`Executor::after_write`]. The last two only queue firings, for the end of the statement.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use lg_catalog::{Event, Oid, TriggerRule};
use lg_query::plan::{BoundTrigger, Triggers};
use lg_routine::Shape;
use lg_types::{Error, Result};
use lg_value::{Type, Value};

use crate::driver::Executor;
use crate::run::{Arguments, Held, Values};

/// What one attempt's writes owe to triggers.
#[derive(Default)]
pub struct Firings(Option<Box<Owed>>);

#[derive(Default)]
struct Owed {
    /// A statement's trigger fires once, after the last write that concerns it, so earlier places are emptied.
    queue: Vec<Option<Firing>>,
    /// The place of each of those.
    places: BTreeMap<(Oid, Event), usize>,
    /// By table, once its `BEFORE STATEMENT` triggers have fired: its old and its new transition table.
    written: BTreeMap<(Oid, Event), [Vec<Value>; 2]>,
    held: Held,
    /// Whom the running write acts as, if that is not the statement's role.
    role: Option<Arc<str>>,
}

/// One call of a trigger's function.
pub struct Firing {
    triggers: Arc<Triggers>,
    /// Among them.
    place: usize,
    /// `OLD` and `NEW`.
    rows: Arc<[Value; 2]>,
    role: Arc<str>,
}

/// What a function has only if a trigger calls it.
pub struct Occasion<'a> {
    pub role: &'a str,
    /// Each with its name and the type of its rows.
    pub tables: Vec<(&'a str, &'a Type, &'a [Value])>,
}

impl Firing {
    fn bound(&self) -> &BoundTrigger {
        &self.triggers.all[self.place]
    }

    pub fn trigger(&self) -> &lg_catalog::Trigger {
        &self.bound().trigger
    }

    pub fn table(&self) -> Oid {
        self.triggers.table.oid
    }
}

impl Firings {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn owed(&mut self) -> &mut Owed {
        self.0.get_or_insert_default()
    }
}

/// With their places.
fn select(
    triggers: &Triggers,
    event: Event,
    wanted: fn(&TriggerRule) -> bool,
) -> impl Iterator<Item = (usize, &BoundTrigger)> {
    triggers.all.iter().enumerate().filter(move |(_, own)| own.event == event && wanted(&own.trigger.rule))
}

fn event_of(old: Option<&[Value]>, new: Option<&[Value]>) -> Event {
    match (old, new) {
        (None, _) => Event::Insert,
        (_, None) => Event::Delete,
        _ => Event::Update,
    }
}

/// As `OLD` and `NEW`.
fn records(triggers: &Triggers, rows: [Option<&[Value]>; 2]) -> Arc<[Value; 2]> {
    let record =
        |row: &[Value]| Value::Array(triggers.table.visible().map(|(at, _)| row[at].clone()).collect());
    Arc::new(rows.map(|row| row.map_or(Value::Null, record)))
}

/// As a [`BoundTrigger`] reads them.
fn side_by_side(triggers: &Triggers, rows: [Option<&[Value]>; 2]) -> Values {
    let width = triggers.table.columns.len();
    let value = |row: Option<&[Value]>, at: usize| row.map_or(Value::Null, |row| row[at].clone());
    rows.into_iter().flat_map(|row| (0..width).map(move |at| value(row, at))).collect()
}

impl Executor<'_> {
    /// Fires the `BEFORE STATEMENT` triggers, unless this statement has. The action of a foreign key has a `role` of its own.
    pub fn before_write<'a>(
        &'a mut self,
        triggers: &'a Arc<Triggers>,
        role: Option<&'a str>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.session.venue.heavy_if(triggers.may_be_slow).await;
            self.attempt.lets_routines_write |= triggers.interrupt();
            self.attempt.firings.owed().role = role.map(Into::into);
            for &event in &triggers.events {
                let written = &mut self.attempt.firings.owed().written;
                if written.contains_key(&(triggers.table.oid, event)) {
                    continue;
                }
                written.insert((triggers.table.oid, event), Default::default());
                for (place, own) in select(triggers, event, |rule| rule.is_before && !rule.is_for_rows) {
                    if self.meets(triggers, own, [None; 2]).await? {
                        let firing = self.firing(triggers, place, Arc::default());
                        self.fire(&firing, None).await?;
                    }
                }
            }
            Ok(())
        })
    }

    /// Fires the `BEFORE ROW` triggers, which may change `new`. `false` if the row is to be skipped.
    pub fn before_row<'a>(
        &'a mut self,
        triggers: &'a Arc<Triggers>,
        old: Option<&'a [Value]>,
        mut new: Option<&'a mut [Value]>,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let event = event_of(old, new.as_deref());
            for (place, own) in select(triggers, event, |rule| rule.is_before && rule.is_for_rows) {
                if !self.meets(triggers, own, [old, new.as_deref()]).await? {
                    continue;
                }
                if let (Some(_), Some(new)) = (old, &mut new) {
                    let generated = triggers.table.visible().filter(|(_, own)| own.generated.is_some());
                    generated.for_each(|(at, _)| new[at] = Value::Null);
                }
                if let (Some(assignments), Some(new)) = (&own.assignments, &mut new) {
                    let arguments = Arguments::new(Vec::new(), self.session.context());
                    for (at, value) in assignments {
                        new[*at] =
                            self.compute(value, arguments.over(&side_by_side(triggers, [old, Some(new)])))?;
                    }
                    continue;
                }
                let firing = self.firing(triggers, place, records(triggers, [old, new.as_deref()]));
                let Value::Array(fields) = self.fire(&firing, None).await? else { return Ok(false) };
                let Some(new) = &mut new else { continue };
                for ((at, column), value) in triggers.table.visible().zip(fields) {
                    new[at] = value.round_time(column.time_precision)?;
                }
            }
            Ok(true)
        })
    }

    /// For a row that has been written, which a condition may read.
    pub fn after_row<'a>(
        &'a mut self,
        triggers: &'a Arc<Triggers>,
        old: Option<&'a [Value]>,
        new: Option<&'a [Value]>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (event, mut rows) = (event_of(old, new), None);
            let mut rows_now = || rows.get_or_insert_with(|| records(triggers, [old, new])).clone();
            if select(triggers, event, TriggerRule::has_transition_tables).next().is_some() {
                let (rows, owed) = (rows_now(), self.attempt.firings.owed());
                owed.held.add_values(&rows[..])?;
                let tables = owed.written.entry((triggers.table.oid, event)).or_default();
                for (table, row) in tables.iter_mut().zip(&*rows).filter(|(_, row)| !row.is_null()) {
                    table.push(row.clone());
                }
            }
            for (place, own) in select(triggers, event, |rule| !rule.is_before && rule.is_for_rows) {
                if self.meets(triggers, own, [old, new]).await? {
                    let (firing, owed) =
                        (self.firing(triggers, place, rows_now()), self.attempt.firings.owed());
                    owed.held.add_values(&firing.rows[..])?;
                    owed.queue.push(Some(firing));
                }
            }
            Ok(())
        })
    }

    pub fn after_write<'a>(&'a mut self, triggers: &'a Arc<Triggers>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for &event in triggers.events.iter().rev() {
                for (place, own) in select(triggers, event, |rule| !rule.is_before && !rule.is_for_rows) {
                    if self.meets(triggers, own, [None; 2]).await? {
                        let firing = self.firing(triggers, place, Arc::default());
                        let Owed { queue, places, .. } = self.attempt.firings.owed();
                        if let Some(earlier) = places.insert((own.trigger.oid, event), queue.len()) {
                            queue[earlier] = None;
                        }
                        queue.push(Some(firing));
                    }
                }
            }
            Ok(())
        })
    }

    /// The end of a statement that has [`Firings`]. Its foreign keys have acted by then.
    pub async fn fire_queued(&mut self) -> Result<()> {
        let Owed { queue, written, .. } = *self.attempt.firings.0.take().unwrap_or_default();
        for firing in queue.into_iter().flatten() {
            let deferred = &mut self.session.transaction.deferred;
            if deferred.covers_trigger(firing.trigger()) {
                deferred.push_firing(firing);
            } else {
                self.fire(&firing, written.get(&(firing.table(), firing.bound().event))).await?;
            }
        }
        Ok(())
    }

    async fn meets(
        &mut self,
        triggers: &Triggers,
        own: &BoundTrigger,
        rows: [Option<&[Value]>; 2],
    ) -> Result<bool> {
        let Some(condition) = &own.condition else { return Ok(true) };
        let (both, arguments) =
            (side_by_side(triggers, rows), Arguments::new(Vec::new(), self.session.context()));
        Ok(self.evaluate(condition, arguments.over(&both), 1).await? == Value::Bool(true))
    }

    fn firing(&mut self, triggers: &Arc<Triggers>, place: usize, rows: Arc<[Value; 2]>) -> Firing {
        let role = self.attempt.firings.owed().role.clone().unwrap_or_else(|| self.session.role.clone());
        Firing { triggers: triggers.clone(), place, rows, role }
    }

    /// Returns its function's result. The box ends a recursion of futures.
    pub fn fire<'a>(
        &'a mut self,
        firing: &'a Firing,
        written: Option<&'a [Vec<Value>; 2]>,
    ) -> BoxFuture<'a, Result<Value>> {
        Box::pin(async move {
            let (catalog, [old, new], ty) =
                (self.session.catalog(), (*firing.rows).clone(), &firing.triggers.row_type);
            let Some((table, trigger)) = catalog.trigger(firing.trigger().oid) else {
                // It has been dropped since, and so lets the row pass.
                return Ok(if new.is_null() { old } else { new });
            };
            let (rule, function) = (&firing.trigger().rule, catalog.routine_numbered(trigger.function));
            let function = function.ok_or_else(|| Error::internal("a trigger has no function"))?;
            let given = Vec::from_iter(rule.arguments.iter().map(|own| Value::from(&**own)));
            let arguments = [
                (ty.clone(), new),
                (ty.clone(), old),
                (Type::Name, (&*trigger.name).into()),
                (Type::Text, rule.when().into()),
                (Type::Text, rule.level().into()),
                (Type::Text, firing.bound().event.word().into()),
                (Type::Oid, table.oid.into()),
                (Type::Name, (&*table.name).into()),
                (Type::Name, (&*table.name).into()),
                (Type::Name, catalog.schema_name(table.name.schema).into()),
                (Type::Int4, Value::Int(given.len() as i64)),
                (Type::Text.array(), (!given.is_empty()).then_some(given).into()),
            ];
            let mut arguments = Vec::from(arguments.map(|(ty, value)| (Shape::from(ty), Some(value))));
            arguments[..2].iter_mut().for_each(|(row, _)| row.relation = Some(table.oid));
            let returns =
                if rule.is_before && rule.is_for_rows { ty.clone().into() } else { Shape::default() };
            let named = [&rule.old_table, &rule.new_table].into_iter().zip(written.into_iter().flatten());
            let tables = named.filter_map(|(name, rows)| Some((name.as_deref()?, ty, &rows[..]))).collect();
            self.invoke(function, arguments, &returns, Some(Occasion { role: &firing.role, tables })).await
        })
    }
}
