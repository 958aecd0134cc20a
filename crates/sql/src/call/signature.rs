//! Each function's name and arguments, and how a call in a statement is matched to them.

use lg_bind::{Argument, Scope};
use lg_catalog::Catalog;
use lg_query::plan::expr::{ROUTINE, STABLE_ROUTINE};
use lg_syntax::ast;
use lg_types::{Error, Mode, Result, error};
use lg_value::typing::Typer;
use lg_value::{Coercion, Expr, Kind, Type, Value};

use super::advisory::Advisory;
use super::{Call, lease};
use crate::settings::SERVER_VERSION;
use lg_txn::LockScope;

/// What a function takes in one place.
#[derive(Clone, Copy, PartialEq)]
enum Takes {
    Text,
    Int,
    Float,
    Bool,
    Interval,
    /// A key, or a prefix of one, of the table in the first place.
    Key,
}

struct Signature {
    name: &'static str,
    call: Call,
    takes: &'static [(&'static str, Takes)],
    /// Those after this many may be left out, and then are NULL.
    required: usize,
    returns: Type,
}

const fn function(
    name: &'static str,
    call: Call,
    takes: &'static [(&'static str, Takes)],
    returns: Type,
) -> Signature {
    Signature { name, call, takes, required: takes.len(), returns }
}

const fn acquiring(name: &'static str, call: Call, takes: &'static [(&'static str, Takes)]) -> Signature {
    Signature { name, call, takes, required: takes.len() - TERMS, returns: Type::Int8 }
}

/// Its key is one `bigint`, or two `integer`s.
const fn locking(name: &'static str, call: Advisory) -> Signature {
    let returns = if matches!(call, Advisory::Lock(..)) { Type::Void } else { Type::Bool };
    Signature { name, call: Call::Advisory(call), takes: &[INT, INT], required: 1, returns }
}

/// How many of an acquire's last arguments are its terms.
pub(super) const TERMS: usize = 5;

macro_rules! with_terms {
    ($($key:literal),*) => {
        &[
            ("table", Takes::Text),
            $(($key, Takes::Key),)*
            ("mode", Takes::Text),
            ("ttl", Takes::Interval),
            ("wait", Takes::Interval),
            ("attach", Takes::Bool),
            ("request_id", Takes::Text),
        ]
    };
}

const NAMED_LEASE: &[(&str, Takes)] = &[("table", Takes::Text), ("key", Takes::Key), ("token", Takes::Int)];
const FEED: &[(&str, Takes)] = &[
    ("tables", Takes::Text),
    ("cursor", Takes::Text),
    ("snapshot", Takes::Bool),
    ("wait", Takes::Interval),
    ("transient", Takes::Bool),
];
const SHAPE: &[(&str, Takes)] = &[("userid", Takes::Int), ("dbid", Takes::Int), ("queryid", Takes::Int)];
const SLOT: &[(&str, Takes)] = &[
    ("slot_name", Takes::Text),
    ("plugin", Takes::Text),
    ("temporary", Takes::Bool),
    ("twophase", Takes::Bool),
    ("failover", Takes::Bool),
];
const TEXT: (&str, Takes) = ("", Takes::Text);
const INT: (&str, Takes) = ("", Takes::Int);
const BOOL: (&str, Takes) = ("", Takes::Bool);

#[cfg(test)]
pub fn function_names() -> impl Iterator<Item = &'static str> {
    FUNCTIONS.iter().map(|function| function.name).filter(|name| !name.is_empty())
}

/// A function's position here is its number in a plan.
static FUNCTIONS: &[Signature] = &[
    function("", Call::RowId, &[], Type::Int8),
    function("", Call::NoteDraws, &[], Type::Unknown),
    function("", Call::RecallDraws, &[], Type::Bool),
    acquiring("lease_acquire", Call::Acquire, with_terms!("key")),
    acquiring("lease_try_acquire", Call::TryAcquire, with_terms!("key")),
    acquiring("lease_acquire_range", Call::AcquireRange, with_terms!("low", "high")),
    acquiring("lease_try_acquire_range", Call::TryAcquireRange, with_terms!("low", "high")),
    function("lease_renew", Call::Renew, &[], Type::Int8),
    function("lease_renew", Call::Renew, &[("token", Takes::Int)], Type::Bool),
    function("lease_renew", Call::Renew, NAMED_LEASE, Type::Bool),
    function("lease_release", Call::Release, &[], Type::Int8),
    function("lease_release", Call::Release, &[("token", Takes::Int)], Type::Bool),
    function("lease_release", Call::Release, NAMED_LEASE, Type::Bool),
    function("lease_use", Call::Use, NAMED_LEASE, Type::Bool),
    function("lease_revoke", Call::Revoke, &[("table", Takes::Text), ("key", Takes::Key)], Type::Bool),
    function(
        "lease_revoke_range",
        Call::RevokeRange,
        &[("table", Takes::Text), ("low", Takes::Key), ("high", Takes::Key)],
        Type::Bool,
    ),
    function("nextval", Call::NextValue, &[TEXT], Type::Int8),
    function("currval", Call::CurrentValue, &[TEXT], Type::Int8),
    function("lastval", Call::LastValue, &[], Type::Int8),
    function("setval", Call::SetValue, &[TEXT, INT], Type::Int8),
    function("setval", Call::SetValue, &[TEXT, INT, BOOL], Type::Int8),
    function("pg_sequence_last_value", Call::SequenceEnd, &[TEXT], Type::Int8),
    function("leasegrid_sequence_next", Call::SequenceNext, &[TEXT], Type::Int8),
    function("leasegrid_clock", Call::Clock, &[INT], Type::Int8),
    function("leasegrid_era", Call::Era, &[], Type::Int8),
    function("leasegrid_cluster_id", Call::ClusterId, &[], Type::Text),
    function("leasegrid_first_backup", Call::FirstBackup, &[TEXT], Type::Text),
    function("leasegrid_keep_snapshot", Call::KeepSnapshot, &[INT], Type::Int8),
    function("leasegrid_storage", Call::Storage, &[TEXT], Type::Text),
    function("leasegrid_scan_piece", Call::ScanPiece, &[TEXT, TEXT, INT], Type::Bytea),
    function("leasegrid_copy_out", Call::CopyOut, &[TEXT], Type::Text),
    function("leasegrid_copy_in", Call::CopyIn, &[TEXT], Type::Text),
    function("leasegrid_copy_changes", Call::CopyChanges, &[TEXT], Type::Text),
    function("leasegrid_forget_aborts", Call::ForgetAborts, &[], Type::Void),
    Signature { name: "leasegrid_feed", call: Call::Feed, takes: FEED, required: 0, returns: Type::Text },
    function("pg_current_xact_id", Call::TransactionId, &[], Type::Int8),
    function("pg_export_snapshot", Call::ExportSnapshot, &[], Type::Text),
    function("txid_current", Call::TransactionId, &[], Type::Int8),
    function("pg_current_xact_id_if_assigned", Call::TransactionIdIfAssigned, &[], Type::Int8),
    function("pg_xact_status", Call::TransactionStatus, &[INT], Type::Text),
    function("txid_status", Call::TransactionStatus, &[INT], Type::Text),
    function("set_config", Call::SetConfig, &[TEXT, TEXT, BOOL], Type::Text),
    function("pg_sleep", Call::Sleep, &[("", Takes::Float)], Type::Void),
    function("pg_cancel_backend", Call::Cancel, &[INT], Type::Bool),
    function("pg_terminate_backend", Call::Terminate, &[INT], Type::Bool),
    Signature {
        name: "pg_stat_statements_reset",
        call: Call::ResetStatements,
        takes: SHAPE,
        required: 0,
        returns: Type::Void,
    },
    locking("pg_advisory_lock", Advisory::Lock(LockScope::Session, Mode::Exclusive)),
    locking("pg_advisory_lock_shared", Advisory::Lock(LockScope::Session, Mode::Shared)),
    locking("pg_advisory_xact_lock", Advisory::Lock(LockScope::Transaction, Mode::Exclusive)),
    locking("pg_advisory_xact_lock_shared", Advisory::Lock(LockScope::Transaction, Mode::Shared)),
    locking("pg_try_advisory_lock", Advisory::TryLock(LockScope::Session, Mode::Exclusive)),
    locking("pg_try_advisory_lock_shared", Advisory::TryLock(LockScope::Session, Mode::Shared)),
    locking("pg_try_advisory_xact_lock", Advisory::TryLock(LockScope::Transaction, Mode::Exclusive)),
    locking("pg_try_advisory_xact_lock_shared", Advisory::TryLock(LockScope::Transaction, Mode::Shared)),
    locking("pg_advisory_unlock", Advisory::Unlock(Mode::Exclusive)),
    locking("pg_advisory_unlock_shared", Advisory::Unlock(Mode::Shared)),
    function("pg_advisory_unlock_all", Call::Advisory(Advisory::UnlockAll), &[], Type::Void),
    function("current_setting", Call::Setting, &[TEXT], Type::Text),
    function("current_setting", Call::Setting, &[TEXT, BOOL], Type::Text),
    function("current_user", Call::Role, &[], Type::Name),
    function("current_role", Call::Role, &[], Type::Name),
    function("session_user", Call::Login, &[], Type::Name),
    function("user", Call::Role, &[], Type::Name),
    function("pg_backend_pid", Call::Pid, &[], Type::Int4),
    function("pg_blocking_pids", Call::BlockingPids, &[INT], Type::Int4),
    function("statement_timestamp", Call::StatementStart, &[], Type::TimestampTz),
    Signature {
        name: "pg_create_logical_replication_slot",
        call: Call::CreateSlot,
        takes: SLOT,
        required: 2,
        returns: Type::Text,
    },
    function("pg_drop_replication_slot", Call::DropSlot, &[("slot_name", Takes::Text)], Type::Void),
    function("pg_current_wal_lsn", Call::Position, &[], Type::Text),
    function("pg_trigger_depth", Call::TriggerDepth, &[], Type::Int4),
    function("pg_notify", Call::Notify, &[TEXT, TEXT], Type::Void),
];

pub(super) fn call_numbered(id: usize) -> Option<Call> {
    let of_user = || matches!(id, ROUTINE | STABLE_ROUTINE).then_some(Call::Routine);
    FUNCTIONS.get(id).map(|function| function.call).or_else(of_user)
}

/// The type of a sequence's name that was given as text. Unlike a bare literal, it is looked up anew at each call.
pub(super) const LATE_NAME: Type = Type::Varchar(None);

impl Call {
    fn names_sequence(self) -> bool {
        matches!(self, Call::NextValue | Call::CurrentValue | Call::SetValue)
    }

    pub fn numbered(id: usize) -> Result<Call> {
        call_numbered(id).ok_or_else(|| Error::internal(format!("no function {id}")))
    }
}

/// The key of a new row in a table that has no primary key.
pub fn row_id() -> Expr {
    Expr::new(Kind::External(0), Type::Int8, Vec::new())
}

/// As [`lg_query::System::calls_to_recall_draws`].
pub fn calls_to_recall_draws(expr: &Expr) -> Option<[usize; 2]> {
    super::reads_sequence(expr).then_some([1, 2])
}

/// Lets a call name a relation as `'name'::regclass`, as PostgreSQL prints defaults. The name is looked up when the
/// call is made, so the statement does not depend on the catalog.
pub fn intercept(scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Option<Expr>> {
    fn without_regclass(arg: &ast::Argument) -> Option<&ast::Expr> {
        let ast::Expr::Cast(name, to) = &arg.value else { return None };
        (to.name.builtin() == Some("regclass") && !to.array).then_some(name)
    }
    let ast::Expr::Call(call) = expr else { return Ok(None) };
    let is_ours = |name: &&str| FUNCTIONS.iter().any(|function| function.name == *name);
    let Some(name) = call.args.iter().find_map(without_regclass).and(call.name.builtin()).filter(is_ours)
    else {
        return Ok(None);
    };
    let bind = |arg: &ast::Argument| {
        let value = lg_bind::bind(scope, without_regclass(arg).unwrap_or(&arg.value))?;
        Ok(Argument { name: arg.name.clone(), value })
    };
    let mut args = call.args.iter().map(bind).collect::<Result<_>>()?;
    scope.function(name, &mut args)
}

/// As [`Scope::function`].
pub fn bind(
    typer: &mut Typer,
    catalog: &Catalog,
    name: &str,
    args: &mut Vec<Argument>,
) -> Result<Option<Expr>> {
    if let Some(constant) = constant(name, catalog).filter(|_| args.is_empty()) {
        typer.has_passing_constant = true;
        return Ok(Some(constant));
    }
    let mut overloads = FUNCTIONS.iter().enumerate().filter(|(_, function)| function.name == name).peekable();
    if overloads.peek().is_none() {
        return Ok(None);
    }
    lg_value::check_released("function", name)?;
    let fits =
        |(_, function): &(_, &Signature)| (function.required..=function.takes.len()).contains(&args.len());
    let wrong_count =
        || lg_value::missing::function(name, &Vec::from_iter(args.iter().map(|arg| &arg.value.ty)));
    let (id, function) = overloads.find(fits).ok_or_else(wrong_count)?;
    if let Call::Advisory(_) = function.call {
        let ty = if args.len() == 1 { Type::Int8 } else { Type::Int4 };
        if !args.iter().all(|arg| arg.name.is_none() && Coercion::Implicit.allows(&arg.value.ty, &ty)) {
            return Err(wrong_count());
        }
        let key = args.drain(..).map(|arg| typer.coerce(arg.value, &ty, Coercion::Implicit));
        return Ok(Some(Expr::new(
            Kind::External(id),
            function.returns.clone(),
            key.collect::<Result<_>>()?,
        )));
    }
    let mut given: Vec<Option<Expr>> = vec![None; function.takes.len()];
    for (position, argument) in args.drain(..).enumerate() {
        let named = argument.name.as_ref().map(|own| function.takes.iter().position(|(name, _)| name == own));
        match named.unwrap_or(Some(position)).map(|position| &mut given[position]) {
            Some(place @ None) => *place = Some(argument.value),
            _ => {
                let argument = argument.name.unwrap_or_else(|| (position + 1).to_string());
                return Err(error!(
                    UNDEFINED_FUNCTION,
                    "function {name} has no free place for argument \"{argument}\""
                ));
            }
        }
    }
    let key_types =
        given.first().and_then(|table| lease::key_types(catalog, table.as_ref()?)).unwrap_or_default();
    let mut bound = Vec::new();
    for (position, (argument, &(own, takes))) in given.into_iter().zip(function.takes).enumerate() {
        let ty = match takes {
            Takes::Text | Takes::Key => Type::Text,
            Takes::Int => Type::Int8,
            Takes::Float => Type::Float8,
            Takes::Bool => Type::Bool,
            Takes::Interval => Type::Interval,
        };
        bound.push(match argument {
            None if position < function.required => {
                return Err(error!(UNDEFINED_FUNCTION, "function {name} needs the argument \"{own}\""));
            }
            None => Expr::constant(Value::Null, ty),
            Some(key) if takes == Takes::Key => lease::bind_key(typer, key, &key_types)?,
            Some(name) if position == 0 && name.ty.is_string() && function.call.names_sequence() => {
                typer.coerce(name, &LATE_NAME, Coercion::Explicit)?
            }
            // Some drivers declare every string as varchar.
            Some(argument) if argument.ty.is_string() || argument.ty == Type::Reference => {
                typer.coerce(argument, &ty, Coercion::Explicit)?
            }
            Some(argument) => typer.coerce(argument, &ty, Coercion::Assignment)?,
        });
    }
    // An array's type cannot be a constant.
    let returns = if function.call == Call::BlockingPids {
        function.returns.clone().array()
    } else {
        function.returns.clone()
    };
    Ok(Some(Expr::new(Kind::External(id), returns, bound)))
}

fn constant(name: &str, catalog: &Catalog) -> Option<Expr> {
    let text = |text: &str, ty| Expr::constant(Value::Text(text.into()), ty);
    Some(match name {
        "version" => text(
            &format!("PostgreSQL {SERVER_VERSION} (Leasegrid {})", lg_types::release::Release::own().name),
            Type::Text,
        ),
        "current_database" | "current_catalog" => text(catalog.database_name(), Type::Name),
        "pg_is_in_recovery" => Expr::constant(Value::Bool(false), Type::Bool),
        _ => return None,
    })
}
