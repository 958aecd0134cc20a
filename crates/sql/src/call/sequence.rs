//! Sequences. Each is a counter in the catalog's table, advanced apart from the caller's transaction, so
//! that concurrent callers share an fsync and never wait for each other's commits.

use std::sync::Arc;

use lg_catalog::{Catalog, Privilege, Sequence, Table};
use lg_txn::Wait;
use lg_types::{Error, Result, error};
use lg_value::{Action, Arithmetic, Change, Conflict, Expr, Kind, Type, Update, Value};

use crate::session::Session;
use crate::store::{self, Section};
use crate::syntax::relation_in_text;

/// The values that a session has taken from one sequence.
pub struct Reserved {
    sequence: Arc<Sequence>,
    current: Option<i64>,
    next: i64,
    left: i64,
}

impl Reserved {
    fn take(&mut self) -> Option<i64> {
        if self.left == 0 || !(self.sequence.min..=self.sequence.max).contains(&self.next) {
            return None;
        }
        self.current = Some(self.next);
        (self.next, self.left) = (self.next.saturating_add(self.sequence.increment), self.left - 1);
        self.current
    }

    /// What was taken ahead for one statement's rows must not come out later, out of order.
    pub fn forget_surplus(&mut self) {
        if self.sequence.cache == 1 {
            self.left = 0;
        }
    }
}

fn exhausted(sequence: &Sequence) -> Error {
    error!(SEQUENCE_EXHAUSTED, "nextval: reached the end of sequence \"{}\"", sequence.name)
}

impl Session {
    async fn sequence(&mut self, name: &str, privileges: &[Privilege]) -> Result<Arc<Sequence>> {
        let (name, role) = (relation_in_text(name)?, self.role.clone());
        self.in_catalog(|catalog: &Catalog| {
            let sequence =
                catalog.sequences.get(&*name).ok_or_else(|| lg_catalog::no_such_relation(&name))?;
            let may = |relation: &str, privilege| catalog.check_privilege(&role, relation, privilege).is_ok();
            // Whoever may insert into a table may take values for its serial columns.
            let inserts = |table: &Arc<Table>| {
                sequence.owned_by.is_some_and(|(oid, _)| oid == table.oid)
                    && may(&table.name, Privilege::Insert)
            };
            let allowed_otherwise = privileges[1..].iter().any(|&privilege| may(&name, privilege))
                || privileges[0] == Privilege::Usage && catalog.tables.values().any(inserts);
            if !allowed_otherwise {
                catalog.check_privilege(&role, &name, privileges[0])?;
            }
            Ok(sequence.clone())
        })
        .await
    }

    /// The next value, if this statement has already taken it from the sequence.
    pub(super) fn next_reserved(&mut self, args: &[Value]) -> Option<Value> {
        let last = self.sequences.last_mut().filter(|last| args[0].as_str() == Some(&last.sequence.name));
        last.filter(|last| last.sequence.cache == 1)?.take().map(Value::Int)
    }

    /// Moves this sequence's reservation to the end, where `lastval` looks.
    fn reservation(&mut self, sequence: Arc<Sequence>) -> &mut Reserved {
        let own = self.sequences.iter().position(|reserved| reserved.sequence.oid == sequence.oid);
        let kept =
            own.map(|position| self.sequences.remove(position)).filter(|kept| kept.sequence == sequence);
        self.sequences.push_mut(kept.unwrap_or(Reserved { sequence, current: None, next: 0, left: 0 }))
    }

    pub(super) async fn next_value(&mut self, name: &str, rows_left: usize) -> Result<i64> {
        self.check_writable("nextval()")?;
        let sequence = self.sequence(name, &[Privilege::Usage, Privilege::Update]).await?;
        if let Some(value) = self.reservation(sequence.clone()).take() {
            return Ok(value);
        }
        let count = sequence.cache.max(rows_left as i64);
        let step = count.checked_mul(sequence.increment).ok_or_else(|| exhausted(&sequence))?;
        let first_end = sequence.first.checked_add(step).ok_or_else(|| exhausted(&sequence))?;
        let operands = vec![store::number(), Expr::constant(step, Type::Int8)];
        let advanced = Expr::new(Kind::Arithmetic(Arithmetic::Add), Type::Int8, operands);
        let end = self.save_counter(&sequence, first_end, advanced).await?;
        let reserved = self.reservation(sequence);
        (reserved.next, reserved.left) = (end - step, count);
        reserved.take().ok_or_else(|| exhausted(&reserved.sequence))
    }

    /// Of the named sequence, or else of the last one used.
    pub(super) async fn current_value(&mut self, name: Option<&str>) -> Result<i64> {
        let oid = match name {
            Some(name) => Some(self.sequence(name, &[Privilege::Usage, Privilege::Select]).await?.oid),
            None => None,
        };
        let own = self.sequences.iter().rfind(|reserved| oid.is_none_or(|oid| oid == reserved.sequence.oid));
        own.and_then(|reserved| reserved.current).ok_or_else(|| {
            error!(
                NOT_IN_PREREQUISITE_STATE,
                "the sequence's current value is not yet defined in this session"
            )
        })
    }

    /// The last value that any session has taken, or NULL.
    pub(super) async fn last_value_given(&mut self, name: &str) -> Result<Value> {
        let sequence = self.sequence(name, &[Privilege::Usage, Privilege::Select]).await?;
        let key = store::numbered_row(Section::Counters, sequence.counter, 0).0;
        let row = self.node.gateway.session(&self.role).get(store::TABLE, key).await?;
        let next = store::number_in(row.as_ref())?.unwrap_or(sequence.first);
        let last = next.saturating_sub(sequence.increment).clamp(sequence.min, sequence.max);
        Ok(if next == sequence.start && (row.is_none() || last == next) {
            Value::Null
        } else {
            Value::Int(last)
        })
    }

    pub(super) async fn set_value(&mut self, name: &str, value: i64, called: bool) -> Result<()> {
        self.check_writable("setval()")?;
        let sequence = self.sequence(name, &[Privilege::Update]).await?;
        let (min, max) = (sequence.min, sequence.max);
        let next = value
            .checked_add(if called { sequence.increment } else { 0 })
            .filter(|_| (min..=max).contains(&value));
        let next = next.ok_or_else(|| {
            error!(
                NUMERIC_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
            )
        })?;
        self.save_counter(&sequence, next, Expr::constant(next, Type::Int8)).await?;
        let reserved = self.reservation(sequence);
        (reserved.left, reserved.current) = (0, called.then_some(value).or(reserved.current));
        Ok(())
    }

    /// A counter holds the next value to give out. It becomes `first` if it has no row yet, or else `later`.
    async fn save_counter(&self, sequence: &Sequence, first: i64, later: Expr) -> Result<i64> {
        let (key, row) = store::numbered_row(Section::Counters, sequence.counter, first);
        let action =
            Action::Insert(Conflict::Update(Update { filter: None, set: vec![(store::NUMBER, later)] }));
        let change = Change { proposed: Some(row), ..Change::new(action, vec![store::number()]) };
        let mut apart = self.node.gateway.session(&self.role);
        match apart.apply(store::TABLE, key, &change, Wait::Forever, std::future::pending()).await {
            Ok(applied) => applied
                .returned
                .first()
                .and_then(Value::as_int)
                .ok_or_else(|| Error::internal("a counter has no value")),
            // At worst some values are skipped. The caller's own transaction has saved nothing.
            Err(error) if error.state == lg_types::SqlState::OUTCOME_UNKNOWN => {
                Err(error!(SERIALIZATION_FAILURE, "a sequence could not be advanced"))
            }
            Err(error) => Err(error),
        }
    }
}
