//! Errors as a client sees them: a SQLSTATE that says what to do next, and words that name the cause.

use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

macro_rules! states {
    ($($name:ident = $code:literal,)*) => {
        impl SqlState {
            $(pub const $name: SqlState = SqlState(*$code);)*
        }
    };
}

// PostgreSQL's codes, and 55L01, which is ours.
states! {
    SUCCESS = b"00000",
    WARNING = b"01000",
    CONNECTION_FAILURE = b"08006",
    PROTOCOL_VIOLATION = b"08P01",
    FEATURE_NOT_SUPPORTED = b"0A000",
    INVALID_GRANT = b"0LP01",
    CARDINALITY_VIOLATION = b"21000",
    STRING_TOO_LONG = b"22001",
    NUMERIC_OUT_OF_RANGE = b"22003",
    NULL_NOT_ALLOWED = b"22004",
    INVALID_DATETIME_FORMAT = b"22007",
    DATETIME_OVERFLOW = b"22008",
    SEQUENCE_EXHAUSTED = b"2200H",
    DIVISION_BY_ZERO = b"22012",
    INVALID_FRAME_SIZE = b"22013",
    INVALID_NTILE = b"22014",
    INVALID_NTH_VALUE = b"22016",
    INVALID_LIMIT = b"2201W",
    INVALID_OFFSET = b"2201X",
    INVALID_ENCODING = b"22021",
    INVALID_PARAMETER_VALUE = b"22023",
    INVALID_TEXT = b"22P02",
    INVALID_BINARY = b"22P03",
    BAD_COPY_FORMAT = b"22P04",
    RESTRICT_VIOLATION = b"23001",
    NOT_NULL_VIOLATION = b"23502",
    FOREIGN_KEY_VIOLATION = b"23503",
    UNIQUE_VIOLATION = b"23505",
    CHECK_VIOLATION = b"23514",
    ACTIVE_TRANSACTION = b"25001",
    READ_ONLY_TRANSACTION = b"25006",
    NO_ACTIVE_TRANSACTION = b"25P01",
    IN_FAILED_TRANSACTION = b"25P02",
    IDLE_IN_TRANSACTION_TIMEOUT = b"25P03",
    TRANSACTION_TIMEOUT = b"25P04",
    INVALID_STATEMENT_NAME = b"26000",
    INVALID_AUTHORIZATION = b"28000",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS = b"2BP01",
    INVALID_CURSOR_NAME = b"34000",
    INVALID_SAVEPOINT = b"3B001",
    INVALID_DATABASE_NAME = b"3D000",
    INVALID_SCHEMA_NAME = b"3F000",
    SERIALIZATION_FAILURE = b"40001",
    OUTCOME_UNKNOWN = b"40003",
    DEADLOCK = b"40P01",
    INSUFFICIENT_PRIVILEGE = b"42501",
    SYNTAX_ERROR = b"42601",
    NAME_TOO_LONG = b"42622",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    DUPLICATE_ALIAS = b"42712",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    INVALID_FOREIGN_KEY = b"42830",
    CANNOT_COERCE = b"42846",
    UNDEFINED_FUNCTION = b"42883",
    GENERATED_ALWAYS = b"428C9",
    UNDEFINED_TABLE = b"42P01",
    UNDEFINED_PARAMETER = b"42P02",
    DUPLICATE_CURSOR = b"42P03",
    DUPLICATE_STATEMENT = b"42P05",
    DUPLICATE_TABLE = b"42P07",
    INVALID_COLUMN_REFERENCE = b"42P10",
    INVALID_TABLE_DEFINITION = b"42P16",
    INVALID_RECURSION = b"42P19",
    WINDOWING_ERROR = b"42P20",
    INSUFFICIENT_RESOURCES = b"53000",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    LIMIT_EXCEEDED = b"54000",
    STATEMENT_TOO_COMPLEX = b"54001",
    TOO_MANY_COLUMNS = b"54011",
    NOT_IN_PREREQUISITE_STATE = b"55000",
    OBJECT_IN_USE = b"55006",
    LEASE_LOST = b"55L01",
    CANT_CHANGE_PARAMETER = b"55P02",
    LOCK_NOT_AVAILABLE = b"55P03",
    QUERY_CANCELED = b"57014",
    ADMIN_SHUTDOWN = b"57P01",
    CANNOT_CONNECT_NOW = b"57P03",
    IDLE_SESSION_TIMEOUT = b"57P05",
    SYSTEM_ERROR = b"58000",
    IO_ERROR = b"58030",
    SNAPSHOT_TOO_OLD = b"72000",
    INTERNAL_ERROR = b"XX000",
    DATA_CORRUPTED = b"XX001",
}

impl SqlState {
    /// A plan was made for an older table definition. The SQL layer plans again; clients never see it.
    pub const STALE_PLAN: SqlState = SqlState(*b"40L01");
    /// A lease that was put off is not free, or its key is not. The SQL layer runs the statement again.
    pub const CONTENDED: SqlState = SqlState(*b"40L02");
    /// `LOCK TABLE` has ended since a write began to read. The SQL layer runs the statement again.
    pub const TABLE_LOCKED: SqlState = SqlState(*b"40L03");
    /// A row that was to be locked has changed too much to be checked again. The SQL layer runs the statement again.
    pub const ROW_CHANGED: SqlState = SqlState(*b"40L04");
    /// A prepared statement would return other columns than it was described with. Clients see `0A000`.
    pub const RESULT_CHANGED: SqlState = SqlState(*b"0AL01");
    /// An owner declined a one-row statement, and saved nothing. The SQL layer runs it in the session.
    pub const TOO_COSTLY: SqlState = SqlState(*b"40L09");

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// Whether a client's connection ends with it.
    pub fn is_fatal(self) -> bool {
        use SqlState as S;
        matches!(
            self,
            S::CONNECTION_FAILURE
                | S::ADMIN_SHUTDOWN
                | S::IDLE_IN_TRANSACTION_TIMEOUT
                | S::IDLE_SESSION_TIMEOUT
                | S::TRANSACTION_TIMEOUT
        )
    }

    pub fn class(&self) -> &str {
        self.as_str().get(..2).unwrap_or("XX")
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    /// The character of the client's text that is at fault, from 1. Only the client's own node can know it.
    #[serde(skip)]
    pub position: Option<NonZeroU32>,
    /// Owners store errors without it, so the client's own node adds it to theirs.
    #[serde(skip)]
    pub broken: Option<Box<Broken>>,
}

/// Which constraint a row broke, for drivers. What does not apply is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broken {
    pub table: String,
    pub column: String,
    pub name: String,
}

impl Error {
    pub fn new(state: SqlState, message: impl Into<String>) -> Error {
        Error { state, message: message.into(), detail: None, position: None, broken: None }
    }

    pub fn unsupported(feature: impl fmt::Display) -> Error {
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{feature} is not supported"))
    }

    /// A broken invariant: our bug, not the client's.
    pub fn internal(cause: impl fmt::Display) -> Error {
        Error::new(SqlState::INTERNAL_ERROR, cause.to_string())
    }

    pub fn with_detail(self, detail: impl Into<String>) -> Error {
        Error { detail: Some(detail.into()), ..self }
    }

    /// A `NOT NULL` goes by its column's name.
    pub fn breaking(self, table: &str, name: &str) -> Error {
        let (column, name) = if self.state == SqlState::NOT_NULL_VIOLATION { (name, "") } else { ("", name) };
        let broken = Broken { table: table.into(), column: column.into(), name: name.into() };
        Error { broken: Some(Box::new(broken)), ..self }
    }

    /// Blames the first character of some text.
    pub fn at_start(self) -> Error {
        Error { position: Some(NonZeroU32::MIN), ..self }
    }

    /// Turns a position in `part` into one in `whole`, of which it is a slice.
    pub fn within(self, whole: &str, part: &str) -> Error {
        let before = || whole[..part.as_ptr().addr() - whole.as_ptr().addr()].chars().count() as u32;
        Error { position: self.position.map(|position| position.saturating_add(before())), ..self }
    }
}

/// `error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")`
#[macro_export]
macro_rules! error {
    ($state:ident, $($message:tt)+) => {
        $crate::Error::new($crate::SqlState::$state, format!($($message)+))
    };
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({:?})", self.message, self.state)
    }
}

impl std::error::Error for Error {}
