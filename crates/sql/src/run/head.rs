//! Finds the rows for a lock or an advisory lock under a limit, where no one lookup gives them in order.
//!
//! Nobody knows how many the lock will pass over. So it asks a shortcut for the first few, then for more, and at
//! last the engine for all, always at one snapshot. Each time it leaves out those that it has given already.

use std::sync::Arc;

use lg_query::{Part, Rows};
use lg_txn::Isolation;
use lg_types::{HashMap, Key, Result};
use lg_value::{Value, key};

use super::query::Seen;
use super::{ALL, Execution, Values};
use crate::driver::Executor;

/// Room for the rows that other workers hold.
const LIKELY_TAKEN: usize = 15;
const GROWTH: usize = 6;

pub(super) struct Head {
    part: Arc<Part>,
    execution: Execution,
    /// How many to ask for next, unless it has had them all.
    length: Option<usize>,
    engine: Option<Rows>,
    /// For each row: how many like it have been given, and how many of those the present run has repeated.
    given: HashMap<Key, (usize, usize)>,
}

impl Head {
    /// Each run takes the transaction's writes as they are then.
    pub fn sees_later_writes(&self) -> bool {
        self.engine.is_none() && self.length.is_some()
    }

    fn rewind(&mut self) {
        self.given.values_mut().for_each(|(_, repeated)| *repeated = 0);
    }

    fn unrepeated(&mut self, mut rows: Vec<Values>) -> Vec<Values> {
        let remembers = self.engine.is_none();
        rows.retain(|row| {
            let key = key::encode(row);
            if let Some((_, repeated)) = self.given.get_mut(&key).filter(|(given, repeated)| repeated < given)
            {
                *repeated += 1;
                return false;
            } else if remembers {
                let (given, repeated) = self.given.entry(key).or_default();
                (*given, *repeated) = (*given + 1, *repeated + 1);
            }
            true
        });
        rows
    }
}

/// Gives the head's shortcut its limit, which is the parameter after the statement's own.
fn limit(execution: &mut Execution, param: usize, length: usize) {
    execution.arguments.params.resize(param, Value::Null);
    execution.arguments.params.push(Value::Int(length.try_into().unwrap_or(i64::MAX)));
}

impl Executor<'_> {
    /// How many rows to ask for first, or `None` if the part must run as a whole. The lock is sure to want `wanted`.
    fn first_length(&self, part: &Part, wanted: usize) -> Option<usize> {
        // A serializable snapshot leases all that it covers.
        let is_fit = self.session.transaction.isolation() != Isolation::Serializable;
        (part.head.is_some() && wanted != ALL && is_fit && self.may_bypass())
            .then(|| wanted.saturating_add(LIKELY_TAKEN))
    }

    /// All the part's rows, if the first run has them. One run needs no snapshot from every node.
    pub(super) async fn whole_head(
        &mut self,
        part: &Part,
        wanted: usize,
        execution: &Execution,
    ) -> Result<Option<Vec<Values>>> {
        let (Some(length), Some((param, shortcut))) = (self.first_length(part, wanted), &part.head) else {
            return Ok(None);
        };
        let mut execution = execution.clone();
        limit(&mut execution, *param, length);
        Ok(self.try_shortcut(shortcut, &execution).await?.filter(|rows| rows.len() < length))
    }

    pub(super) async fn open_head(
        &mut self,
        part: &Arc<Part>,
        wanted: usize,
        execution: &Execution,
    ) -> Result<Option<(Box<Head>, Arc<Seen>)>> {
        let Some(length) = self.first_length(part, wanted) else { return Ok(None) };
        let (_, seen) = self.plan_query(part, execution).await?;
        let head = Head {
            part: part.clone(),
            execution: Execution { seen: Some(seen.clone()), ..execution.clone() },
            length: Some(length),
            engine: None,
            given: HashMap::default(),
        };
        Ok(Some((Box::new(head), seen)))
    }

    /// Starts its last run.
    pub(super) async fn hand_to_engine(&mut self, head: &mut Head) -> Result<()> {
        head.rewind();
        head.engine = Some(self.start_query(&head.part, &head.execution).await?.0);
        Ok(())
    }

    pub(super) async fn next_of_head(&mut self, head: &mut Head) -> Result<Option<Vec<Values>>> {
        if let (None, Some(length), Some((param, shortcut))) = (&head.engine, head.length, &head.part.head) {
            limit(&mut head.execution, *param, length);
            // An insert may have written since the last run.
            if self.may_bypass()
                && let Some(rows) = self.try_shortcut(shortcut, &head.execution).await?
            {
                head.rewind();
                head.length = (rows.len() == length).then(|| length.saturating_mul(GROWTH));
                return Ok(Some(head.unrepeated(rows)));
            }
            self.hand_to_engine(head).await?;
        }
        let Some(engine) = &mut head.engine else { return Ok(None) };
        Ok(engine.next().await?.map(|rows| head.unrepeated(rows)))
    }
}
