//! Functions that need a session: leases, sequences, settings and the like.
//!
//! Some only tell a fact about the session, and may stand anywhere in a query. The others act, so it matters
//! how often they run: the session makes those itself, once for each row of a result or a write.

mod advisory;
mod archive;
mod backup;
mod clock;
mod counter;
mod facts;
mod feed;
mod follow;
mod lease;
mod lease_key;
mod missed_stops;
mod sequence;
mod signature;
mod status;

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::Catalog;
use lg_query::Effect;
use lg_types::{Error, Result};
use lg_value::{Context, Expr, Inputs, Kind, Type, Value};
use lg_wire::replication::SnapshotUse;

pub use advisory::AdvisoryKey;
pub use counter::{count, freeze_counter, freeze_restarted, start_counter};
pub use facts::Facts;
pub use sequence::{SequenceMark, Sequences, Surplus};
#[cfg(test)]
pub use signature::function_names;
pub use signature::{bind, calls_to_recall_draws, intercept, row_id};
pub use status::record_commit;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Acquire,
    TryAcquire,
    AcquireRange,
    TryAcquireRange,
    Renew,
    Release,
    Use,
    Revoke,
    RevokeRange,
    NextValue,
    CurrentValue,
    LastValue,
    NoteDraws,
    RecallDraws,
    SetValue,
    SequenceEnd,
    SequenceNext,
    Clock,
    ClusterId,
    Era,
    ForgetAborts,
    FirstBackup,
    KeepSnapshot,
    Storage,
    ExportSnapshot,
    ScanPiece,
    Feed,
    CreateSlot,
    DropSlot,
    Position,
    CopyOut,
    CopyIn,
    CopyChanges,
    RowId,
    TransactionId,
    TransactionIdIfAssigned,
    TransactionStatus,
    SetConfig,
    Notify,
    Sleep,
    Cancel,
    Terminate,
    ResetStatements,
    Advisory(advisory::Advisory),
    /// A user's function or procedure.
    Routine,
    // From here on they only tell facts.
    Setting,
    Role,
    Login,
    Pid,
    StatementStart,
    BlockingPids,
    TriggerDepth,
}
use crate::driver::Executor;

pub fn serve(node: &Arc<crate::server::Node>) {
    clock::serve(node);
    tokio::spawn(missed_stops::keep_looking(Arc::downgrade(node)));
}

impl Call {
    fn effect(self) -> Effect {
        use Call::*;
        match self {
            Setting | Role | Login | Pid | StatementStart | BlockingPids | TriggerDepth => Effect::None,
            SetConfig => Effect::Configures,
            Acquire | TryAcquire | AcquireRange | TryAcquireRange | Renew | Release | Use | Revoke
            | RevokeRange => Effect::Leases,
            _ => Effect::Acts,
        }
    }

    pub fn is_acquire(self) -> bool {
        matches!(self, Call::Acquire | Call::AcquireRange)
    }
}

/// Of a `Kind::External`. Those that are not numbered here only compute.
pub fn effect_of_call(id: usize) -> Effect {
    signature::call_numbered(id).map_or(Effect::None, Call::effect)
}

/// The greatest among the calls in `expr`.
pub fn effect(expr: &Expr) -> Effect {
    Effect::of(expr, &effect_of_call)
}

/// Whether a call in `expr` acts on the transaction, which a statement that runs at its row's owner does not have.
pub fn needs_transaction(expr: &Expr) -> bool {
    let acts = |call: Call| call.effect() != Effect::None && !matches!(call, Call::NextValue | Call::RowId);
    expr.any(
        &mut |part| matches!(part.kind, Kind::External(id) if signature::call_numbered(id).is_some_and(acts)),
    )
}

/// Whether its calls change nothing that the statement reads, and do no harm if that starts again.
pub fn may_be_repeated(expr: &Expr) -> bool {
    use Call::*;
    let is_harmless = |call: Call| match call {
        Advisory(own) => own.ends_with_transaction(),
        NextValue | CurrentValue | LastValue | RowId | Sleep => true,
        _ => call.effect() == Effect::None,
    };
    !expr.any(&mut |part| matches!(part.kind, Kind::External(id) if !signature::call_numbered(id).is_none_or(is_harmless)))
}

/// Whether it makes no call that has an effect, but for those of routines that are not volatile.
pub fn only_reads(expr: &Expr) -> bool {
    let of_call =
        |id| if id == lg_query::plan::expr::STABLE_ROUTINE { Effect::None } else { effect_of_call(id) };
    Effect::of(expr, &of_call) == Effect::None
}

/// Apart from what users' functions may do.
pub fn acts_itself(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::External(id) if !is_routine(part) && effect_of_call(id) != Effect::None))
}

pub fn uses_lease(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::External(id) if signature::call_numbered(id) == Some(Call::Use)))
}

pub fn is_routine(expr: &Expr) -> bool {
    matches!(expr.kind, Kind::External(id) if signature::call_numbered(id) == Some(Call::Routine))
}

/// Whether `expr` calls `set_config`.
pub fn configures(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::External(id) if effect_of_call(id) == Effect::Configures))
}

/// Whether `expr` depends on the latest draws, as `currval` and `lastval` do.
pub fn reads_sequence(expr: &Expr) -> bool {
    let reads = |call| matches!(call, Call::CurrentValue | Call::LastValue | Call::NoteDraws);
    expr.any(&mut |part| matches!(part.kind, Kind::External(id) if signature::call_numbered(id).is_some_and(reads)))
}

/// A call with its arguments evaluated.
pub struct Request {
    call: Call,
    args: Vec<Value>,
    /// The types of the arguments that are keys.
    key_types: [Type; 2],
    /// Those of all, for a routine.
    types: Vec<Type>,
    /// Its first argument is a literal or a parameter. As a sequence's name, it keeps the meaning that it first had.
    has_fixed_name: bool,
    context: Context,
}

impl Request {
    pub fn new(call: Call, exprs: &[Expr], args: Vec<Value>, inputs: &Inputs) -> Request {
        let key_types =
            [1, 2].map(|position| exprs.get(position).map_or(Type::Unknown, |key| key.ty.clone()));
        let has_fixed_name = exprs.first().is_some_and(|name| {
            matches!(name.kind, Kind::Const(_) | Kind::Param(_)) && name.ty != signature::LATE_NAME
        });
        let types = exprs.iter().filter(|_| call == Call::Routine).map(|own| own.ty.clone()).collect();
        Request { call, args, types, key_types, has_fixed_name, context: *inputs.context }
    }
}

impl Executor<'_> {
    /// `rows_left` is how many times the statement expects to make this call.
    pub async fn call(&mut self, request: Request, rows_left: usize) -> Result<Value> {
        match request.call {
            Call::RowId => Ok(Value::Int(self.session.node.host.clock.now().0 as i64)),
            Call::Routine
                if let [number, _, given, Value::Int(place)] = &request.args[..]
                    && *number == lg_query::plan::expr::LATE_SUBQUERY.into() =>
            {
                self.late_value(given.clone(), *place as usize).await
            }
            Call::Routine => self.call_routine(request.types, request.args).await,
            Call::NoteDraws => Ok(self.session.sequences.note_draws()),
            Call::RecallDraws => Ok(self.session.sequences.recall_draws(&request.args)),
            Call::NextValue if let Some(value) = self.session.sequences.next_reserved(&request.args) => {
                Ok(value)
            }
            Call::Acquire | Call::AcquireRange | Call::TryAcquire | Call::TryAcquireRange => {
                Box::pin(self.acquire_one(&request)).await
            }
            Call::Renew | Call::Release | Call::Use => Box::pin(self.act_on_lease(&request)).await,
            _ => Box::pin(self.call_rare(request, rows_left)).await,
        }
    }

    /// What names meant when the statement began.
    pub fn first_names(&self) -> Arc<Catalog> {
        self.attempt.first_names.clone().unwrap_or_else(|| self.session.searched_catalog().into())
    }

    /// Subqueries that are written after the call have already `used` some settings. NULL stands for any.
    fn set_config(&mut self, name: &str, value: Option<&str>, local: bool, used: &[Value]) -> Result<Value> {
        let is_used = used.iter().any(|own| own.as_str().is_none_or(|own| own.eq_ignore_ascii_case(name)));
        let before = is_used.then(|| self.session.facts().setting(name).map(str::to_owned).ok());
        self.attempt.first_names = Some(self.first_names());
        self.session.set(name, value, local)?;
        let after = self.session.facts().setting(name)?.to_owned();
        if before.is_some_and(|before| before.as_ref() != Some(&after)) {
            return Err(Error::unsupported(format_args!(
                "changing {name} here for a subquery in the same list"
            ))
            .with_detail("Call set_config in a statement of its own."));
        }
        Ok(Value::Text(after))
    }

    async fn call_rare(&mut self, request: Request, rows_left: usize) -> Result<Value> {
        self.session.confirm_rights().await?;
        let first_names = self.attempt.first_names.clone().filter(|_| request.has_fixed_name);
        let named = |text| sequence::Name { text, as_in: first_names.as_deref() };
        match (request.call, &request.args[..]) {
            (Call::Revoke | Call::RevokeRange, _) => self.revoke(&request).await,
            (Call::SetConfig, [Value::Text(name), value, local, used @ ..]) => {
                self.set_config(name, value.as_str(), *local == Value::Bool(true), used)
            }
            (Call::Notify, [channel, payload]) => {
                let [channel, payload] = [channel, payload].map(|own| own.as_str().unwrap_or_default());
                self.session.notify(channel, payload).map(|()| Value::Text(String::new()))
            }
            (Call::ResetStatements, args) => Box::pin(self.session.reset_statements(args)).await,
            (Call::FirstBackup, [note]) => backup::first_backup(self.session, note.as_str()).await,
            (Call::KeepSnapshot, [earlier]) => backup::keep_snapshot(self.session, earlier).await,
            (Call::Feed, args) if let Some(args) = args.first_chunk() => {
                feed::next_page(self.session, args).await
            }
            (Call::CreateSlot, [Value::Text(name), Value::Text(plugin), temporary, two_phase, _]) => {
                crate::syntax::refuse([
                    (*temporary == Value::Bool(true), "a temporary replication slot"),
                    (*two_phase == Value::Bool(true), "replicating prepared transactions"),
                ])?;
                self.attempt.acted = true;
                let (begins, _) =
                    Box::pin(self.session.create_slot(name, plugin, SnapshotUse::Nothing)).await?;
                Ok(format!("({name},{begins})").into())
            }
            (_, args) if args.iter().any(Value::is_null) => Ok(Value::Null),
            (Call::NextValue, [Value::Text(name)]) => {
                let rows_left = if self.attempt.draws_singly { 1 } else { rows_left };
                sequence::next_value(self.session, named(name), rows_left).await.map(Value::Int)
            }
            (Call::CurrentValue | Call::LastValue, name) => {
                sequence::current_value(self.session, name.first().and_then(Value::as_str).map(named))
                    .await
                    .map(Value::Int)
            }
            (Call::SetValue, [Value::Text(name), Value::Int(value), called @ ..]) => {
                // No commit follows that would find out if the value was read after the loss of a lease.
                self.session.check_answer().await?;
                // A second try would take back values that others have been given since the first.
                self.attempt.acted = true;
                sequence::set_value(self.session, named(name), *value, called != [Value::Bool(false)])
                    .await
                    .map(|()| Value::Int(*value))
            }
            (Call::SequenceEnd, [Value::Text(name)]) => {
                sequence::last_value_given(self.session, named(name)).await
            }
            (Call::SequenceNext, [Value::Text(name)]) => {
                sequence::value_to_come(self.session, named(name)).await
            }
            (Call::Clock, [Value::Int(floor)]) => {
                clock::read_clock(self.session, *floor).await.map(Value::Int)
            }
            (Call::Storage, [Value::Text(name)]) => backup::storage_of(self.session, name),
            (Call::ScanPiece, [Value::Text(name), Value::Text(start), Value::Int(bytes)]) => {
                backup::scan_piece(self.session, name, start, *bytes).await
            }
            (Call::CopyOut, [Value::Text(request)]) => Box::pin(self.copy_out(request)).await,
            (Call::CopyIn, [Value::Text(request)]) => Box::pin(self.copy_in(request)).await,
            (Call::CopyChanges, [Value::Text(request)]) => Box::pin(self.follow(request)).await,
            (Call::Advisory(call), args) => Box::pin(self.call_advisory(call, args)).await,
            (Call::ExportSnapshot, _) => self.session.export_snapshot().await.map(Value::Text),
            (Call::DropSlot, [Value::Text(name)]) => {
                self.attempt.acted = true;
                Box::pin(self.session.drop_slot(name, false)).await.map(|()| Value::Text(String::new()))
            }
            (Call::Position, _) => {
                Ok(crate::replication::present(&self.session.node).await?.to_string().into())
            }
            (Call::Era, _) => backup::era(self.session),
            (Call::ClusterId, _) => backup::cluster_id(self.session),
            (Call::ForgetAborts, _) => {
                backup::forget_aborts(self.session).await.map(|()| Value::Text(String::new()))
            }
            (Call::TransactionId, _) => status::transaction_id(self.session).await.map(Value::Int),
            (Call::TransactionIdIfAssigned, _) => {
                Ok(self.session.transaction.id.map_or(Value::Null, Value::Int))
            }
            (Call::TransactionStatus, [Value::Int(id)]) => {
                status::transaction_status(self.session, *id).await
            }
            (Call::Sleep, [Value::Float(seconds)]) => {
                tokio::time::sleep(Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX))
                    .await;
                Ok(Value::Text(String::new()))
            }
            (call @ (Call::Cancel | Call::Terminate), [Value::Int(pid)]) => {
                self.attempt.acted = true;
                crate::activity::signal_backend(self.session, *pid, call == Call::Terminate)
                    .await
                    .map(Value::Bool)
            }
            (call, args) => self.session.facts().tell(call, args),
        }
    }
}
