//! `pg_advisory_lock` and its kin.

use std::time::Duration;

use lg_catalog_store::Section;
use lg_txn::{LockScope, Wait, went_unanswered};
use lg_types::{Key, Mode, Result, SqlState, error};
use lg_value::{Expr, Kind, Value, key};

use super::Call;
use crate::driver::Executor;
use crate::run::{Arguments, Values};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advisory {
    Lock(LockScope, Mode),
    TryLock(LockScope, Mode),
    Unlock(Mode),
    UnlockAll,
}

/// One `bigint` and two `integer`s never name the same lock, nor do two databases share one.
fn key_of(database: lg_catalog::Oid, args: &[Value]) -> Key {
    let place = if database == lg_catalog::DATABASE_OID { String::new() } else { format!(" in {database}") };
    let name = format!("advisory {}{place}", Vec::from_iter(args.iter().map(Value::to_string)).join(" "));
    key::encode(&[Value::Int(Section::Advisory as i64), Value::Text(name)])
}

/// What [`key_of`] was given.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct AdvisoryKey {
    pub database: lg_catalog::Oid,
    first: i64,
    second: Option<i32>,
}

impl AdvisoryKey {
    pub fn read(key: &Key) -> Option<AdvisoryKey> {
        let values =
            key::decode(key).ok().filter(|all| all.first() == Some(&Value::Int(Section::Advisory as i64)))?;
        let name = values.get(1)?.as_str()?.strip_prefix("advisory ")?;
        let (numbers, database) = name.split_once(" in ").unwrap_or((name, ""));
        let (first, second) = numbers.split_once(' ').unwrap_or((numbers, ""));
        let database = database.parse().unwrap_or(lg_catalog::DATABASE_OID);
        Some(AdvisoryKey { database, first: first.parse().ok()?, second: second.parse().ok() })
    }

    /// Its `classid`, `objid` and `objsubid` in `pg_locks`.
    pub fn as_object(&self) -> [u32; 3] {
        match self.second {
            None => [(self.first >> 32) as u32, self.first as u32, 1],
            Some(second) => [self.first as u32, second as u32, 2],
        }
    }
}

impl Advisory {
    pub(super) fn ends_with_transaction(self) -> bool {
        matches!(
            self,
            Advisory::Lock(LockScope::Transaction, _) | Advisory::TryLock(LockScope::Transaction, _)
        )
    }
}

impl Executor<'_> {
    pub(super) async fn call_advisory(&mut self, call: Advisory, args: &[Value]) -> Result<Value> {
        let void = |()| Value::Text(String::new());
        self.attempt.acted |= !call.ends_with_transaction();
        match call {
            Advisory::Lock(scope, mode) => {
                self.take_lock(args, mode, scope, self.session.patience()).await.map(void)
            }
            Advisory::TryLock(scope, mode) => {
                match self.take_lock(args, mode, scope, Wait::For(Duration::ZERO)).await {
                    // `false` would say that someone has it.
                    Err(error) if went_unanswered(&error) => {
                        Err(error!(SYSTEM_ERROR, "the lock's owner did not answer"))
                    }
                    Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => Ok(false.into()),
                    taken => taken.map(|()| true.into()),
                }
            }
            Advisory::Unlock(mode) => {
                let was_held =
                    self.session.txn.advisory_unlock(key_of(self.session.database, args), mode).await?;
                if !was_held {
                    let kind = if mode == Mode::Shared { "ShareLock" } else { "ExclusiveLock" };
                    self.session.warn(error!(WARNING, "you don't own a lock of type {kind}"));
                }
                Ok(was_held.into())
            }
            Advisory::UnlockAll => self.session.txn.advisory_unlock_all().await.map(void),
        }
    }

    /// For how many of the first `rows` this call would try for a lock that another connection has now.
    pub async fn count_locked(
        &mut self,
        call: &Expr,
        rows: &[Values],
        arguments: &Arguments,
    ) -> Result<usize> {
        let Kind::External(id) = call.kind else { return Ok(0) };
        let Ok(Call::Advisory(Advisory::TryLock(_, mode))) = Call::numbered(id) else { return Ok(0) };
        let key = |row: &Values| {
            let args = call.args.iter().map(|arg| self.compute(arg, arguments.over(row)).ok());
            Some(key_of(self.session.database, &args.collect::<Option<Vec<_>>>()?))
        };
        let keys = Vec::from_iter(rows.iter().map_while(key));
        let taken = self.session.txn.advisory_locks_of_others(keys.clone(), mode).await?;
        Ok(keys.iter().take_while(|key| taken.contains(key)).count())
    }

    async fn take_lock(&mut self, args: &[Value], mode: Mode, scope: LockScope, wait: Wait) -> Result<()> {
        self.session.node.store.initialize().await?;
        let (activity, had_locks) = (self.session.activity.clone(), self.session.txn.has_advisory_locks());
        let taken = self.session.txn.advisory_lock(
            key_of(self.session.database, args),
            mode,
            scope,
            wait,
            move || activity.end(crate::activity::Ending::LostLock),
        );
        // Another attempt would keep the session's locks, and meet the same deadlock.
        taken.await.inspect_err(|error| self.attempt.acted |= had_locks && error.state == SqlState::DEADLOCK)
    }
}
