//! The `lease_*` functions: from SQL arguments to keys and terms. The gateway keeps the rules.

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::{Catalog, Privilege, Table};
use lg_txn::{LeaseName, Terms};
use lg_types::{Error, Mode, Result, SqlState, Token, error, seldom};
use lg_value::typing::Typer;
use lg_value::{Coercion, Expr, Inputs, Kind, Type, Value};
use smallvec::SmallVec;

use super::signature::TERMS;
use super::{Call, Request};
use crate::driver::Executor;
use crate::settings::Settings;
use crate::syntax::relation_in_text;

const DEFAULT_TTL: Duration = Duration::from_secs(3);
const DEFAULT_WAIT: Duration = Duration::from_secs(5);

/// The longest term, and the longest wait. A forgotten lease should not outlast the night.
const MAX_TIME: Duration = Duration::from_secs(24 * 3600);

/// Each lease's name is logged with it.
const MAX_NAME_BYTES: usize = 256;

/// The types of a table's key, if `table` is a literal that names one.
pub(super) fn key_types(catalog: &Catalog, table: &Expr) -> Option<Vec<Type>> {
    let Kind::Const(Value::Text(name)) = &table.kind else { return None };
    let table = relation_in_text(catalog, &catalog.search, name).ok()?.own_entry()?.table()?;
    Some(table.key.iter().map(|&column| table.columns[column].ty.base()).collect())
}

/// Gives an untyped parameter the key's type, so that a driver knows how to send it. The value is converted
/// when the call is made, since the table may be a parameter too.
pub(super) fn bind_key(typer: &mut Typer, key: Expr, types: &[Type]) -> Result<Expr> {
    let mut typed = |part: Expr, ty: Option<&Type>| match (&part.kind, &part.ty, ty) {
        (Kind::Param(_), Type::Unknown, Some(ty)) => typer.coerce(part, ty, Coercion::Implicit),
        _ => typer.settle(part),
    };
    if !matches!((&key.kind, &key.ty), (Kind::List, Type::Record(_))) {
        return typed(key, types.first());
    }
    let parts = key
        .args
        .into_iter()
        .enumerate()
        .map(|(at, part)| typed(part, types.get(at)))
        .collect::<Result<Vec<_>>>()?;
    Ok(Expr::new(Kind::List, Type::Record(parts.iter().map(|part| part.ty.clone()).collect()), parts))
}

pub(super) fn null_argument(name: &str) -> Error {
    error!(NULL_NOT_ALLOWED, "a lease's {name} must not be NULL")
}

fn token(value: &Value) -> Result<Token> {
    match *value {
        Value::Int(token @ 1..) => Ok(Token(token as u64)),
        Value::Int(other) => {
            Err(error!(INVALID_PARAMETER_VALUE, "{other} is not a token: tokens are positive"))
        }
        _ => Err(null_argument("token")),
    }
}

fn time(value: &Value, name: &str, least: Duration) -> Result<Option<Duration>> {
    let Value::Interval(interval) = value else { return Ok(None) };
    let time = u64::try_from(interval.span())
        .ok()
        .map(Duration::from_micros)
        .filter(|time| (least..=MAX_TIME).contains(time));
    time.map(Some)
        .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "{name} must be between {least:?} and 24 hours"))
}

/// It needs memory only briefly, and in proportion to leases that were charged. Others may have used up the budget.
async fn on_all_leases<T>(work: impl Future<Output = T>) -> T {
    let mut work = Box::pin(work);
    std::future::poll_fn(|context| lg_memory::uncharged(|| work.as_mut().poll(context))).await
}

impl Request {
    fn is_try(&self) -> bool {
        matches!(self.call, Call::TryAcquire | Call::TryAcquireRange)
    }

    fn terms(&self, settings: &Settings) -> Result<Terms> {
        let Some([mode, ttl, wait, attach, name]) = self.args.last_chunk::<TERMS>() else {
            return Err(Error::internal("an acquire has no terms"));
        };
        let mode = match mode.as_str().unwrap_or("exclusive") {
            mode if mode.eq_ignore_ascii_case("exclusive") => Mode::Exclusive,
            mode if mode.eq_ignore_ascii_case("shared") => Mode::Shared,
            other => {
                return Err(error!(
                    INVALID_PARAMETER_VALUE,
                    "mode must be 'exclusive' or 'shared', not '{other}'"
                ));
            }
        };
        if name.as_str().is_some_and(|name| name.len() > MAX_NAME_BYTES) {
            return Err(error!(LIMIT_EXCEEDED, "request_id can be at most {MAX_NAME_BYTES} bytes"));
        }
        Ok(Terms {
            mode,
            ttl: time(ttl, "ttl", Duration::from_millis(1))?.unwrap_or(DEFAULT_TTL),
            wait: time(wait, "wait", Duration::ZERO)?.unwrap_or(if self.is_try() {
                Duration::ZERO
            } else {
                DEFAULT_WAIT
            }),
            attach: attach.as_bool().unwrap_or(!settings.detaches_leases),
            name: name.as_str().map(str::to_owned),
        })
    }
}

impl Executor<'_> {
    /// Leasing takes the right to update, since even a shared lease holds writers up.
    async fn leased_table(&mut self, name: &Value, privilege: Option<Privilege>) -> Result<Arc<Table>> {
        let name = name.as_str().ok_or_else(|| null_argument("table"))?;
        let (search, role) = (self.session.search(), self.session.role.clone());
        let find = |catalog: &Arc<Catalog>| {
            let found = relation_in_text(catalog, &search, name)?.own_entry();
            let table =
                found.and_then(|own| own.table()).ok_or_else(|| lg_catalog::no_such_relation(name))?.clone();
            privilege.map_or(Ok(()), |privilege| catalog.check_privilege(&role, &table.name, privilege))?;
            Ok((catalog.clone(), table))
        };
        let (catalog, table) = self.session.in_catalog(find).await?;
        self.session.follow_catalog(&catalog)?;
        table.access.check_is_restored(&table.name)?;
        if table.primary_key.is_none() {
            return Err(error!(NOT_IN_PREREQUISITE_STATE, "table \"{name}\" has no primary key to lease by"));
        }
        self.session.leased.note(&table, &catalog);
        Ok(table)
    }

    /// For a statement that is nothing but this call.
    pub async fn call_on_lease(&mut self, call: Call, exprs: &[Expr], inputs: Inputs<'_>) -> Result<Value> {
        let mut args = Vec::with_capacity(exprs.len());
        for expr in exprs {
            args.push(expr.eval(&inputs)?);
        }
        let request = Request::new(call, exprs, args, &inputs);
        match call {
            Call::Acquire | Call::TryAcquire => self.acquire_one(&request).await,
            _ => self.act_on_lease(&request).await,
        }
    }

    pub(super) async fn acquire_one(&mut self, request: &Request) -> Result<Value> {
        if !self.attempt.has_one_row {
            self.session.txn.leases.note_acquires_by_row();
        }
        match self.acquire_all(std::slice::from_ref(request)).await {
            Err(silence) if lg_txn::went_unanswered(&silence) && request.is_try() => {
                Err(error!(SYSTEM_ERROR, "{}", silence.message))
            }
            Err(taken) if taken.state == SqlState::LOCK_NOT_AVAILABLE && request.is_try() => {
                self.session.txn.leases.note_declined(request.terms(&self.session.settings)?.attach);
                Ok(Value::Null)
            }
            tokens => Ok(tokens?.pop().map_or(Value::Null, |token| Value::Int(token.0 as i64))),
        }
    }

    /// Acquires all of these leases or none, and returns their tokens.
    pub async fn acquire_all(&mut self, requests: &[Request]) -> Result<Vec<Token>> {
        let Some(first) = requests.first() else { return Ok(Vec::new()) };
        self.session.check_writable("lease_acquire()")?;
        let alike = |other: &Request| {
            other.args[0] == first.args[0] && other.args.last_chunk::<TERMS>() == first.args.last_chunk()
        };
        if !requests[1..].iter().all(alike) {
            return Err(Error::unsupported(
                "acquiring leases with different tables or terms in one statement",
            ));
        }
        self.session.confirm_rights().await?;
        let leased = self.leased_table(&first.args[0], Some(Privilege::Update)).await?;
        let mut spans = SmallVec::<[_; 1]>::with_capacity(requests.len());
        for request in requests {
            spans.push(request.span(&leased)?);
        }
        self.session.txn.leases.note_acquire(leased.id, &spans);
        let (table, mut row) = (lg_txn::Table::new(leased.id, leased.version), None);
        let terms = first.terms(&self.session.settings)?;
        let wanted_row = self.session.granted.is_followed.then_some(&mut row);
        let tokens = self.session.txn.acquire_with_row(table, &spans, &terms, wanted_row).await?;
        self.session.node.token_limit.check(&tokens).await?;
        if let Some(row) = row {
            self.session.granted.keep([(table, spans[0].start().clone(), row)].into_iter());
        }
        self.attempt.acted = true;
        self.tell_portals(&leased, &tokens).await?;
        Ok(tokens)
    }

    /// Renews, releases or uses.
    pub(super) async fn act_on_lease(&mut self, request: &Request) -> Result<Value> {
        let version = self.session.node.store.known().catalog.version;
        let result = self.act_on_named(request).await;
        let seems_ended = match &result {
            Ok(found) => *found == Value::Bool(false),
            Err(error) => matches!(error.state, SqlState::LEASE_LOST | SqlState::STALE_PLAN),
        };
        // An old catalog would have sent it to storage that the table has left.
        if seems_ended && request.args.len() > 1 {
            seldom(|| self.session.node.store.try_refresh()).await?;
            seldom(|| self.session.node.confirm_catalog()).await?;
            if self.session.node.store.known().catalog.version != version {
                return seldom(|| self.act_on_named(request)).await;
            }
        }
        result
    }

    async fn act_on_named(&mut self, request: &Request) -> Result<Value> {
        let mut leased = None;
        let name = match &request.args[..] {
            [] => None,
            [own] => Some(LeaseName::Token(token(own)?)),
            [table, .., own] => {
                let privilege = (request.call == Call::Renew).then_some(Privilege::Update);
                let table = leased.insert(self.leased_table(table, privilege).await?);
                Some(LeaseName::Keyed(table.id, request.key(table)?.0, token(own)?))
            }
        };
        self.attempt.acted = true;
        if request.call == Call::Renew {
            self.session.venue.renews();
            self.session.check_may_renew(name.as_ref().map(LeaseName::token))?;
        }
        match (request.call, name) {
            (Call::Renew, Some(name)) => self.session.txn.renew(name).await.map(|()| Value::Bool(true)),
            (Call::Release, Some(name)) => self.session.txn.release(name).await.map(Value::Bool),
            (Call::Renew, None) => {
                on_all_leases(self.session.txn.renew_all()).await.map(|count| Value::Int(count as i64))
            }
            (Call::Release, None) => {
                on_all_leases(self.session.txn.release_all()).await.map(|count| Value::Int(count as i64))
            }
            (_, Some(LeaseName::Keyed(table, key, token))) => {
                if self.attempt.alone && self.attempt.has_one_row {
                    self.session.warn(error!(
                        NO_ACTIVE_TRANSACTION,
                        "lease_use() lasts for one transaction: use it after BEGIN"
                    ));
                }
                seldom(|| self.session.txn.use_lease(table, key, token)).await?;
                if let Some(table) = leased {
                    self.tell_portals(&table, &[token]).await?;
                }
                Ok(Value::Bool(true))
            }
            _ => Err(Error::internal("lease_use() names no lease")),
        }
    }

    pub(super) async fn revoke(&mut self, request: &Request) -> Result<Value> {
        self.session.check_writable("lease_revoke()")?;
        self.session.confirm_catalog().await?;
        let table = self.leased_table(&request.args[0], None).await?;
        if !self.session.catalog().acts_as(&self.session.role, &table.access.owner) {
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "only a superuser or the owner of \"{}\" may revoke its leases", table.name
            ));
        }
        self.attempt.acted = true;
        self.session.txn.revoke(table.id, request.span(&table)?).await.map(Value::Bool)
    }
}
