//! The functions that only tell a fact about the session, and so may stand anywhere in a query.

use std::sync::Arc;

use lg_types::Result;
use lg_value::Value;

use super::Call;
use crate::settings::{self, Isolation, Settings};

/// What the functions that tell facts know of a session.
#[derive(Clone)]
pub struct Facts {
    pub pid: u32,
    pub login: Arc<str>,
    pub role: Arc<str>,
    pub role_oid: lg_catalog::Oid,
    pub superuser: bool,
    pub settings: Arc<Settings>,
    pub isolation: Isolation,
    pub read_only: bool,
    pub letters: lg_catalog::Letters,
    /// In microseconds since 1970.
    pub statement_start: i64,
    pub trigger_depth: usize,
}

impl Facts {
    pub fn setting(&self, name: &str) -> Result<&str> {
        match name.to_ascii_lowercase().as_str() {
            "transaction_isolation" => Ok(self.isolation.name()),
            "transaction_read_only" => Ok(settings::on_off(self.read_only)),
            "lc_ctype" => Ok(self.letters.locale()),
            "session_authorization" => Ok(&self.login),
            "is_superuser" => Ok(settings::on_off(self.superuser)),
            _ => self.settings.get(name).ok_or_else(|| settings::unknown(name)),
        }
    }

    pub fn tell(&self, call: Call, args: &[Value]) -> Result<Value> {
        match (call, args) {
            (Call::Pid, _) => Ok(Value::Int(self.pid.into())),
            (Call::StatementStart, _) => Ok(Value::Timestamp(self.statement_start)),
            (Call::TriggerDepth, _) => Ok(Value::Int(self.trigger_depth as i64)),
            (Call::Login, _) => Ok(Value::Text(self.login.to_string())),
            (Call::Role, _) => Ok(Value::Text(self.role.to_string())),
            (Call::Setting, [Value::Text(name), missing_ok @ ..]) => match self.setting(name) {
                Err(_) if missing_ok == [Value::Bool(true)] => Ok(Value::Null),
                value => value.map(|value| Value::Text(value.into())),
            },
            (Call::Setting, _) => Ok(Value::Null),
            _ => Err(lg_query::misplaced_call()),
        }
    }
}
