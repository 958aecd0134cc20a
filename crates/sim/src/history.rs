//! What clients sent and got back. The checkers see nothing else.

use std::sync::Arc;
use std::time::Duration;

use lg_types::{Error, Mode, Result, SqlState, TableId, Token};
use parking_lot::Mutex;

use crate::table::Register;
use crate::trace::NOW;

/// An operation's place in the history.
pub type OpId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// Orders events exactly, also within one tick.
    pub order: u64,
    pub time: Duration,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    Write,
    Read,
    /// Reads every register.
    Snapshot,
    Acquire {
        mode: Mode,
        ttl: Duration,
        pooled: bool,
    },
    Renew,
    Release,
    Revoke,
    DropTable,
    /// Fills a new table.
    Load,
    /// Reads the tables that loads have filled.
    ReadLoads,
    /// Inserts a prize, and does nothing else.
    Insert,
    /// Writes a key that its client had leased in storage that has since been replaced.
    StaleWrite,
    /// Asks whether a write took effect, by the receipt that it would have left.
    Status {
        write: OpId,
    },
}

#[derive(Clone, Debug)]
pub struct Op {
    pub id: OpId,
    pub kind: Kind,
    /// What it writes, reads or leases.
    pub registers: Vec<i64>,
    /// The acquire whose lease it acts under.
    pub under: Option<OpId>,
    pub invoked: Moment,
    /// The rows it was shown. For a write, those that it changes.
    pub seen: Vec<Register>,
    pub token: Option<Token>,
    pub found_receipt: bool,
    /// A key that it inserts, and that others try to insert too.
    pub prize: Option<(TableId, i64)>,
    /// `None` if its client hung up, or its node died.
    pub ended: Option<(Moment, Result<()>)>,
}

impl Op {
    /// When it was acknowledged, if it was.
    pub fn succeeded(&self) -> Option<Moment> {
        self.ended.as_ref().filter(|(_, result)| result.is_ok()).map(|(at, _)| *at)
    }

    pub fn error(&self) -> Option<&Error> {
        self.ended.as_ref()?.1.as_ref().err()
    }

    /// Whether its client was told that nothing was saved.
    pub fn was_refused(&self) -> bool {
        self.error().is_some_and(|error| error.state != SqlState::OUTCOME_UNKNOWN)
    }
}

#[derive(Clone, Default)]
pub struct History(Arc<Mutex<(u64, Vec<Op>)>>);

impl History {
    pub fn begin(&self, kind: Kind, registers: &[i64], under: Option<OpId>) -> OpId {
        let (invoked, ops) = (self.moment(), &mut self.0.lock().1);
        let (id, registers) = (ops.len(), registers.to_vec());
        tracing::debug!("op {id}: {kind:?} {registers:?} under {under:?}");
        ops.push(Op {
            id,
            kind,
            registers,
            under,
            invoked,
            seen: Vec::new(),
            token: None,
            found_receipt: false,
            prize: None,
            ended: None,
        });
        id
    }

    pub fn races_for(&self, id: OpId, prize: (TableId, i64)) {
        self.0.lock().1[id].prize = Some(prize);
    }

    pub fn saw(&self, id: OpId, rows: &[Register]) {
        self.0.lock().1[id].seen.extend_from_slice(rows);
    }

    pub fn granted(&self, id: OpId, token: Token) {
        self.0.lock().1[id].token = Some(token);
    }

    pub fn found_receipt(&self, id: OpId, found: bool) {
        self.0.lock().1[id].found_receipt = found;
    }

    /// Returns whether it succeeded.
    pub fn end(&self, id: OpId, result: Result<()>) -> bool {
        let (at, op) = (self.moment(), &mut self.0.lock().1[id]);
        let seen = || op.seen.iter().map(|row| (row.key, row.writes.last())).collect::<Vec<_>>();
        tracing::debug!("op {id} ends: {result:?}, token {:?}, last writes seen {:?}", op.token, seen());
        op.ended.insert((at, result)).1.is_ok()
    }

    pub fn ops(&self) -> Vec<Op> {
        self.0.lock().1.clone()
    }

    fn moment(&self) -> Moment {
        let order = &mut self.0.lock().0;
        *order += 1;
        Moment { order: *order, time: NOW.get() }
    }
}
