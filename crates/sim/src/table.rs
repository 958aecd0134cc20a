//! The main table: registers, each with a balance and a list of every write that it has had.
//!
//! Writes only append, so any read shows the whole order of the writes before it. Every fourth
//! register roams between two distant keys, which makes a delete and an insert on different tablets.

use lg_types::{Error, Key, KeyRange, Result, Span};
use lg_value::{Action, Change, Column, Expr, Layout, Row, Type, Update, Value, key, typing};

use crate::history::OpId;

/// A roaming register's other key is this far from its first.
const AWAY: i64 = 1000;
const WRITES: usize = 2;

/// Small tables make for conflicts, and large ones for segments, compactions and long records.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub registers: i64,
    pub padding: usize,
}

impl Shape {
    pub fn draw(rng: &mut fastrand::Rng) -> Shape {
        let (registers, padding) =
            rng.choice([(24, 0), (24, 0), (24, 0), (24, 300), (120, 30), (120, 1200)]).unwrap_or_default();
        Shape { registers, padding }
    }

    pub fn bytes(self) -> u64 {
        self.registers as u64 * (20 + self.padding as u64)
    }

    pub fn all(self) -> Vec<i64> {
        (0..self.registers).collect()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Register {
    pub key: i64,
    pub balance: i64,
    pub writes: Vec<OpId>,
    padding: usize,
}

impl Register {
    pub fn new(key: i64, shape: Shape) -> Register {
        Register { key, balance: 0, writes: Vec::new(), padding: shape.padding }
    }

    pub fn number(&self) -> i64 {
        self.key % AWAY
    }

    pub fn roam(&mut self) {
        self.key = (self.key + AWAY) % (2 * AWAY);
    }

    pub fn parse(key: i64, balance: i64, writes: &str, padding: &str) -> Result<Register> {
        if padding != pad(key, padding.len()) {
            return Err(Error::internal(format!("row {key} has another's padding")));
        }
        let writes = writes
            .split_terminator(' ')
            .map(str::parse)
            .collect::<Result<_, _>>()
            .map_err(Error::internal)?;
        Ok(Register { key, balance, writes, padding: padding.len() })
    }

    pub fn from_values(values: &[Value]) -> Result<Register> {
        match values {
            [Value::Int(key), Value::Int(balance), Value::Text(writes), Value::Text(padding)] => {
                Register::parse(*key, *balance, writes, padding)
            }
            other => Err(Error::internal(format!("a strange row: {other:?}"))),
        }
    }

    pub fn from_rows(rows: &[(Key, Row)]) -> Result<Vec<Register>> {
        rows.iter().map(|(_, row)| Register::from_values(&row.decode()?)).collect()
    }

    pub fn row(&self) -> Row {
        let writes = self.writes.iter().map(|write| format!("{write} ")).collect();
        let padding = Value::Text(pad(self.key, self.padding));
        Row::encode(&[Value::Int(self.key), Value::Int(self.balance), Value::Text(writes), padding])
    }
}

fn pad(key: i64, len: usize) -> String {
    format!("{key:04},").repeat(len / 5)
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
    let columns =
        [Type::Int8, Type::Int8, Type::Text, Type::Text].map(|ty| Column { ty, missing: Value::Null });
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
