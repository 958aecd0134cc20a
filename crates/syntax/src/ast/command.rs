//! Every kind of statement, and those that steer a session in full.

use lg_types::Mode;

use super::{Admin, Data, Define, Expr, Name, TypeName};

#[derive(Debug, PartialEq)]
pub enum Command {
    Empty,
    Data(Box<Data>),
    Explain {
        how: Explain,
        data: Box<Data>,
    },
    Transaction(TransactionControl),
    /// A value of `None` is the default.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    SetTransaction {
        modes: Modes,
        session: bool,
    },
    SetSnapshot(String),
    /// No names mean `ALL`.
    SetConstraints {
        names: Vec<Name>,
        deferred: bool,
    },
    /// `None` is `ALL`, here and below.
    Reset(Option<String>),
    Show(Option<String>),
    Deallocate(Option<String>),
    Close(Option<String>),
    Unlisten(Option<String>),
    Listen(String),
    Notify {
        channel: String,
        payload: String,
    },
    DiscardAll,
    Prepare {
        name: String,
        types: Vec<TypeName>,
        text: String,
    },
    Execute {
        name: String,
        arguments: Vec<Expr>,
        explain: Option<Explain>,
    },
    Declare {
        name: String,
        binary: bool,
        hold: bool,
        data: Box<Data>,
    },
    /// A count of `None` is all that remain. `MOVE` skips them.
    Fetch {
        name: String,
        count: Option<u64>,
        skip: bool,
    },
    CopyFrom {
        table: Name,
        columns: Vec<String>,
        options: Vec<CopyOption>,
    },
    CopyTo {
        /// What `data` reads, if the statement has no query of its own.
        table: Option<Name>,
        data: Box<Data>,
        options: Vec<CopyOption>,
    },
    Lock {
        tables: Vec<Name>,
        /// `None` is `ACCESS SHARE`, which keeps the table as it is defined, and leaves its rows to others.
        mode: Option<Mode>,
        /// `ACCESS EXCLUSIVE`, the default.
        bars_readers: bool,
        nowait: bool,
    },
    Define(Box<Define>),
    Admin(Admin),
    /// A block of PL/pgSQL.
    Do(String),
    /// A query whose one output is a call of the procedure.
    Call(Box<Data>),
    /// Cannot change any result, so it only answers with this tag.
    Hint {
        tag: &'static str,
        tables: Vec<Name>,
    },
}

#[derive(Debug, PartialEq)]
pub enum TransactionControl {
    Begin { modes: Modes, tag: &'static str },
    Commit { chain: bool },
    Rollback { chain: bool },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Modes {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    ReadUncommitted,
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Isolation {
    pub const NAMES: [&str; 4] = ["read uncommitted", "read committed", "repeatable read", "serializable"];

    pub fn parse(name: &str) -> Option<Isolation> {
        use Isolation::*;
        let all = [ReadUncommitted, ReadCommitted, RepeatableRead, Serializable];
        all.into_iter().find(|level| level.name().eq_ignore_ascii_case(name))
    }

    pub fn is_read_committed(self) -> bool {
        matches!(self, Isolation::ReadUncommitted | Isolation::ReadCommitted)
    }

    pub fn name(self) -> &'static str {
        Isolation::NAMES[self as usize]
    }
}

/// A name in lower case, and its argument: nothing, one value or a list of columns.
pub type CopyOption = (String, Vec<String>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Explain {
    pub analyze: bool,
    pub json: bool,
}
