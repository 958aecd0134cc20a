//! The one table: registers, each with a balance and a list of every write that it has had.
//!
//! Writes only append, so any read shows the whole order of the writes before it. Every fourth
//! register roams between two distant keys, which makes a delete and an insert on different tablets.

use lg_types::{Error, Key, KeyRange, Result, Span};
use lg_value::{Action, Change, Column, Expr, Layout, Row, Type, Update, Value, key, typing};

use crate::history::OpId;

pub const REGISTERS: i64 = 24;
/// A roaming register's other key is this far from its first.
const AWAY: i64 = 1000;
const WRITES: usize = 2;

#[derive(Clone, Debug, PartialEq)]
pub struct Register {
    pub key: i64,
    pub balance: i64,
    pub writes: Vec<OpId>,
}

impl Register {
    pub fn new(key: i64) -> Register {
        Register { key, balance: 0, writes: Vec::new() }
    }

    pub fn number(&self) -> i64 {
        self.key % AWAY
    }

    pub fn roam(&mut self) {
        self.key = (self.key + AWAY) % (2 * AWAY);
    }

    pub fn parse(key: i64, balance: i64, writes: &str) -> Result<Register> {
        let writes = writes
            .split_terminator(' ')
            .map(str::parse)
            .collect::<Result<_, _>>()
            .map_err(Error::internal)?;
        Ok(Register { key, balance, writes })
    }

    pub fn from_values(values: &[Value]) -> Result<Register> {
        match values {
            [Value::Int(key), Value::Int(balance), Value::Text(writes)] => {
                Register::parse(*key, *balance, writes)
            }
            other => Err(Error::internal(format!("a strange row: {other:?}"))),
        }
    }

    pub fn from_rows(rows: &[(Key, Row)]) -> Result<Vec<Register>> {
        rows.iter().map(|(_, row)| Register::from_values(&row.decode()?)).collect()
    }

    pub fn row(&self) -> Row {
        let writes = self.writes.iter().map(|write| format!("{write} ")).collect();
        Row::encode(&[Value::Int(self.key), Value::Int(self.balance), Value::Text(writes)])
    }
}

pub fn roams(register: i64) -> bool {
    register % 4 == 3
}

pub fn key(key: i64) -> Key {
    key::encode([&Value::Int(key)])
}

/// Every key at which the register may be.
pub fn spans(register: i64) -> Vec<Span> {
    let keys = [register].into_iter().chain(roams(register).then_some(register + AWAY));
    keys.map(|number| Span::Key(key(number))).collect()
}

pub fn range(start: i64, end: i64) -> Span {
    Span::Range(KeyRange { start: key(start), end: Some(key(end)) })
}

pub fn everything() -> Vec<Span> {
    vec![Span::Range(KeyRange::default())]
}

pub fn layout() -> Layout {
    let columns = [Type::Int8, Type::Int8, Type::Text].map(|ty| Column { ty, missing: Value::Null });
    Layout { version: 1, columns: columns.into(), key: vec![0], require_lease: false }
}

/// One statement that appends a write, and returns the new row.
pub fn append(write: OpId) -> Result<Change> {
    let columns =
        layout().columns.into_iter().enumerate().map(|(index, column)| Expr::column(index, column.ty));
    let columns: Vec<Expr> = columns.collect();
    let longer = typing::Typer::default()
        .call("||", vec![columns[WRITES].clone(), Expr::constant(format!("{write} "), Type::Text)])?;
    Ok(Change::new(Action::Update(Update { filter: None, set: vec![(WRITES, longer)] }), columns))
}
