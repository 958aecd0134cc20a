//! The errors that a handler can name, and those that none may catch.

use lg_types::{Error, Result, SqlState, error};

/// Each line has a name, and a code that it stands for.
const NAMES: &str = include_str!("conditions.txt");
/// Connections, conflicts, resources, cancels, the system, old snapshots and bugs. They concern the whole transaction.
const UNCATCHABLE: [&str; 7] = ["08", "40", "53", "57", "58", "72", "XX"];

#[derive(Clone, Copy)]
pub enum Condition {
    /// One that ends in `000` covers its class.
    State(SqlState),
    Others,
}

impl Condition {
    pub fn catches(self, Error { state, .. }: &Error) -> bool {
        if !may_be_caught(*state) {
            return false;
        }
        match self {
            Condition::State(own) => own == *state || own.0.ends_with(b"000") && own.class() == state.class(),
            // PostgreSQL would have run what Leasegrid refuses, so a handler for all would hide another outcome.
            Condition::Others => !matches!(state.as_str(), "0A000" | "P0004"),
        }
    }
}

pub fn may_be_caught(state: SqlState) -> bool {
    !UNCATCHABLE.contains(&state.class()) && state != SqlState::LEASE_LOST
}

/// A few names have two codes. There is at least one.
pub fn states_named(name: &str) -> Result<Vec<SqlState>> {
    let codes = NAMES.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let states = Vec::from_iter(codes.filter_map(state_in));
    if states.is_empty() {
        return Err(error!(UNDEFINED_OBJECT, "unrecognized exception condition \"{name}\""));
    }
    Ok(states)
}

pub fn state_in(code: &str) -> Option<SqlState> {
    let is_valid = code.bytes().all(|own| own.is_ascii_digit() || own.is_ascii_uppercase());
    code.as_bytes().try_into().ok().filter(|_| is_valid).map(SqlState)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_handler_catches_a_lost_lease_or_a_conflict() {
        for state in [SqlState::LEASE_LOST, SqlState::SERIALIZATION_FAILURE, SqlState::STALE_PLAN] {
            let class = SqlState([state.0[0], state.0[1], b'0', b'0', b'0']);
            let handlers = [Condition::Others, Condition::State(state), Condition::State(class)];
            assert!(!handlers.iter().any(|handler| handler.catches(&Error::new(state, ""))));
        }
        let class = Condition::State(states_named("integrity_constraint_violation").unwrap()[0]);
        assert!(class.catches(&error!(UNIQUE_VIOLATION, "")) && !class.catches(&error!(SYNTAX_ERROR, "")));
    }
}
