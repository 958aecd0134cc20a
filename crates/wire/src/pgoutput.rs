//! The messages of `pgoutput`, in version 1 of its protocol. Later versions only add messages that a server may leave out.

use bytes::BufMut;
use lg_types::Timestamp;

use crate::replication::{data, put_date};
use crate::writer::{put_text, sized};

/// Debezium resumes inside a transaction by its changes' positions, so each needs its own. They count up from this far
/// before their commit, which is about a second. Like PostgreSQL's, they may lie before earlier commits.
pub const CHANGES_LEAD: u64 = 1 << 32;

pub struct Column<'a> {
    pub name: &'a str,
    pub is_key: bool,
    pub type_oid: u32,
    pub type_modifier: i32,
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Change {
    Insert = b'I',
    Update = b'U',
    Delete = b'D',
}

/// Writes one transaction's messages. One that gets no change writes nothing.
pub struct Transaction {
    at: Timestamp,
    /// When it committed, and the present, in microseconds since 1970.
    date: i64,
    now: i64,
    /// That of its last change.
    position: Option<Timestamp>,
}

impl Transaction {
    pub fn new(at: Timestamp, date: i64, now: i64) -> Transaction {
        Transaction { at, date, now, position: None }
    }

    /// The position after it.
    pub fn end(&self) -> Timestamp {
        Timestamp(self.at.0 + 1)
    }

    fn begin(&mut self, out: &mut Vec<u8>) -> Timestamp {
        *self.position.get_or_insert_with(|| {
            let first = Timestamp(self.at.0.saturating_sub(CHANGES_LEAD));
            data(out, first, self.now, |out| {
                out.push(b'B');
                out.put_u64(self.at.0);
                put_date(out, self.date);
                // An id only groups messages. PostgreSQL reserves those below 3.
                out.put_u32((self.at.0 % u64::from(u32::MAX - 4)) as u32 + 3);
            });
            first
        })
    }

    fn next(&mut self, out: &mut Vec<u8>, message: impl FnOnce(&mut Vec<u8>)) {
        let position = Timestamp(self.begin(out).0 + 1).min(self.at);
        self.position = Some(position);
        data(out, position, self.now, message);
    }

    /// Comes before a table's first change, and again after its columns have changed.
    pub fn relation(&mut self, out: &mut Vec<u8>, oid: u32, [schema, name]: [&str; 2], columns: &[Column]) {
        self.begin(out);
        data(out, Timestamp::MIN, self.now, |out| {
            out.push(b'R');
            out.put_u32(oid);
            put_text(out, schema);
            put_text(out, name);
            // The replica identity is the default one: the primary key.
            out.push(b'd');
            out.put_u16(columns.len() as u16);
            for column in columns {
                out.push(column.is_key.into());
                put_text(out, column.name);
                out.put_u32(column.type_oid);
                out.put_i32(column.type_modifier);
            }
        });
    }

    /// `None` is NULL, and `write` is given each other value. A deletion has only the key's.
    pub fn change<T>(
        &mut self,
        out: &mut Vec<u8>,
        (change, oid): (Change, u32),
        (values, is_binary): (impl ExactSizeIterator<Item = Option<T>>, bool),
        mut write: impl FnMut(T, &mut Vec<u8>),
    ) {
        self.next(out, |out| {
            out.push(change as u8);
            out.put_u32(oid);
            out.push(if matches!(change, Change::Delete) { b'K' } else { b'N' });
            out.put_u16(values.len() as u16);
            for value in values {
                match value {
                    Some(value) => {
                        out.push(if is_binary { b'b' } else { b't' });
                        sized(out, 0, |out| write(value, out));
                    }
                    None => out.push(b'n'),
                }
            }
        });
    }

    pub fn truncate(&mut self, out: &mut Vec<u8>, tables: &[u32]) {
        self.next(out, |out| {
            out.push(b'T');
            out.put_u32(tables.len() as u32);
            // Neither CASCADE nor RESTART IDENTITY.
            out.push(0);
            tables.iter().for_each(|&oid| out.put_u32(oid));
        });
    }

    pub fn commit(self, out: &mut Vec<u8>) {
        if self.position.is_some() {
            data(out, self.end(), self.now, |out| {
                out.extend([b'C', 0]);
                out.put_u64(self.at.0);
                out.put_u64(self.end().0);
                put_date(out, self.date);
            });
        }
    }
}
