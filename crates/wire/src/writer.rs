//! Builds replies in one buffer, which goes out at [`Socket::send`](crate::Socket::send).

use std::cell::Cell;

use bytes::BufMut;
use lg_types::{Error, SqlState};

/// Past this much, a result should be sent before more of it is made.
const FULL_BYTES: usize = 32 << 10;

/// The reply to a point statement fits.
const FIRST_BYTES: usize = 1 << 10;

const LOST_LEASE_HINT: &str = "Release the lease, acquire it again, and read again. If a pool lent you this connection \
    with the lease attached, call lease_release() on it, and acquire with attach => false from now on.";

const BIND_COMPLETE: &[u8] = b"2\0\0\0\x04";

// The buffer that was sent last. Unlike one that a connection kept for itself, it is still in the cache.
thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

#[derive(Default)]
pub struct Writer {
    buffer: Vec<u8>,
    /// How much of the buffer has gone, so that an interrupted send never tears a message.
    sent: usize,
    /// Bytes in earlier buffers.
    before: u64,
    /// A BindComplete comes first. Alone it takes no buffer, which would go cold while the statement waits.
    owes_bind: bool,
}

#[derive(Clone, Copy)]
pub enum Severity {
    Notice,
    Warning,
    Error,
    /// The connection ends after it.
    Fatal,
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Status {
    Idle = b'I',
    InTransaction = b'T',
    Failed = b'E',
}

/// One column of a result.
pub struct Field<'a> {
    pub name: &'a str,
    /// The relation that it is a column of, and its number there. Zeros for one that is computed.
    pub origin: (u32, i16),
    pub type_oid: u32,
    pub type_size: i16,
    pub type_modifier: i32,
    pub binary: bool,
}

/// Appends a message.
pub fn framed(out: &mut Vec<u8>, tag: u8, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(tag);
    sized(out, 4, body);
}

pub(crate) fn sized(out: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    out.put_u32(0);
    let start = out.len();
    body(out);
    let length = (out.len() - start + extra) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

/// Appends a row. `None` is NULL; `write` is given each other value with its position.
pub fn data_row<T>(
    out: &mut Vec<u8>,
    values: impl ExactSizeIterator<Item = Option<T>>,
    mut write: impl FnMut(usize, T, &mut Vec<u8>),
) {
    framed(out, b'D', |out| {
        out.put_u16(values.len() as u16);
        for (position, value) in values.enumerate() {
            match value {
                Some(value) => sized(out, 0, |out| write(position, value, out)),
                None => out.put_i32(-1),
            }
        }
    });
}

/// A zero byte would end the string early, and let the rest pass for protocol.
pub(crate) fn put_text(out: &mut Vec<u8>, text: &str) {
    out.extend(text.bytes().map(|byte| if byte == 0 { b'?' } else { byte }));
    out.push(0);
}

impl Writer {
    /// For appending whole messages.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE.take();
            self.buffer.reserve_exact(FIRST_BYTES);
            if std::mem::take(&mut self.owes_bind) {
                self.buffer.put_slice(BIND_COMPLETE);
            }
        }
        &mut self.buffer
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FULL_BYTES
    }

    /// How many bytes have ever been appended.
    pub fn position(&self) -> u64 {
        self.before + self.bytes().len() as u64
    }

    pub fn is_unsent(&self, position: u64) -> bool {
        position >= self.before + self.sent as u64
    }

    /// Takes back all that follows `position`, unless some of it has been sent.
    pub fn rewind(&mut self, position: u64) -> bool {
        let unsent = self.is_unsent(position);
        if unsent {
            let kept = (position - self.before) as usize;
            self.buffer().truncate(kept);
        }
        unsent
    }

    fn bytes(&self) -> &[u8] {
        if self.owes_bind { BIND_COMPLETE } else { &self.buffer }
    }

    pub fn unsent(&self) -> &[u8] {
        &self.bytes()[self.sent..]
    }

    pub(crate) fn advance(&mut self, count: usize) {
        self.sent += count;
        if self.unsent().is_empty() {
            let Writer { mut buffer, .. } =
                std::mem::replace(self, Writer { before: self.position(), ..Writer::default() });
            if buffer.capacity() == FIRST_BYTES {
                buffer.clear();
                SPARE.set(buffer);
            }
        }
    }

    fn empty(&mut self, tag: u8) {
        framed(self.buffer(), tag, |_| {});
    }

    pub(crate) fn authentication(&mut self, step: u32, data: &[u8]) {
        framed(self.buffer(), b'R', |out| {
            out.put_u32(step);
            out.put_slice(data);
        });
    }

    pub(crate) fn negotiate_version(&mut self, version: u32, unknown_options: &[String]) {
        framed(self.buffer(), b'v', |out| {
            out.put_u32(version);
            out.put_u32(unknown_options.len() as u32);
            unknown_options.iter().for_each(|option| put_text(out, option));
        });
    }

    pub fn backend_key(&mut self, pid: u32, secret: u32) {
        framed(self.buffer(), b'K', |out| {
            out.put_u32(pid);
            out.put_u32(secret);
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        framed(self.buffer(), b'S', |out| {
            put_text(out, name);
            put_text(out, value);
        });
    }

    /// `pid` is that of the sender's session.
    pub fn notification(&mut self, pid: u32, channel: &str, payload: &str) {
        framed(self.buffer(), b'A', |out| {
            out.extend(pid.to_be_bytes());
            put_text(out, channel);
            put_text(out, payload);
        });
    }

    pub fn ready(&mut self, status: Status) {
        framed(self.buffer(), b'Z', |out| out.push(status as u8));
    }

    pub fn report(&mut self, severity: Severity, error: &Error) {
        self.report_with(&[], severity, error)
    }

    /// `more` are fields that the error itself lacks, each after its code.
    pub fn report_with(&mut self, more: &[(u8, String)], severity: Severity, error: &Error) {
        let (tag, word) = match severity {
            Severity::Notice => (b'N', "NOTICE"),
            Severity::Warning => (b'N', "WARNING"),
            Severity::Error => (b'E', "ERROR"),
            Severity::Fatal => (b'E', "FATAL"),
        };
        // By the name of this routine, asyncpg and JDBC know to prepare the statement again.
        let (state, routine) = match error.state {
            SqlState::RESULT_CHANGED => {
                (SqlState::FEATURE_NOT_SUPPORTED, Some("RevalidateCachedQuery".into()))
            }
            state => (state, None),
        };
        let fields = [(b'S', word), (b'V', word), (b'C', state.as_str()), (b'M', &error.message)];
        let position = error.position.map(|position| position.to_string());
        let hint = (state == SqlState::LEASE_LOST).then(|| LOST_LEASE_HINT.into());
        let optional = [(b'D', &error.detail), (b'H', &hint), (b'P', &position), (b'R', &routine)];
        let optional = optional.into_iter().filter_map(|(code, text)| Some((code, text.as_deref()?)));
        let names =
            error.broken.iter().flat_map(|own| [(b't', &*own.table), (b'c', &own.column), (b'n', &own.name)]);
        let names = names.filter(|(_, name)| !name.is_empty());
        let names = more.iter().map(|(code, text)| (*code, text.as_str())).chain(names);
        framed(self.buffer(), tag, |out| {
            for (code, text) in fields.into_iter().chain(optional).chain(names) {
                out.push(code);
                put_text(out, text);
            }
            out.push(0);
        });
    }

    /// A command's tag, such as `UPDATE`, and how many rows it touched.
    pub fn command_complete(&mut self, command: &str, rows: Option<u64>) {
        framed(self.buffer(), b'C', |out| {
            out.put_slice(command.as_bytes());
            if let Some(rows) = rows {
                out.push(b' ');
                out.put_slice(itoa::Buffer::new().format(rows).as_bytes());
            }
            out.push(0);
        });
    }

    pub fn row_description<'a>(&mut self, fields: impl ExactSizeIterator<Item = Field<'a>>) {
        framed(self.buffer(), b'T', |out| {
            out.put_u16(fields.len() as u16);
            for field in fields {
                put_text(out, field.name);
                out.put_u32(field.origin.0);
                out.put_i16(field.origin.1);
                out.put_u32(field.type_oid);
                out.put_i16(field.type_size);
                out.put_i32(field.type_modifier);
                out.put_u16(field.binary.into());
            }
        });
    }

    pub fn parameter_description(&mut self, type_oids: impl ExactSizeIterator<Item = u32>) {
        framed(self.buffer(), b't', |out| {
            out.put_u16(type_oids.len() as u16);
            type_oids.for_each(|oid| out.put_u32(oid));
        });
    }

    pub fn copy_in(&mut self, binary: bool, columns: usize) {
        self.copy(b'G', binary, columns);
    }

    pub fn copy_out(&mut self, binary: bool, columns: usize) {
        self.copy(b'H', binary, columns);
    }

    /// Starts a replication stream.
    pub fn copy_both(&mut self) {
        self.copy(b'W', false, 0);
    }

    fn copy(&mut self, tag: u8, binary: bool, columns: usize) {
        framed(self.buffer(), tag, |out| {
            out.push(binary.into());
            out.put_u16(columns as u16);
            (0..columns).for_each(|_| out.put_u16(binary.into()));
        });
    }

    pub fn copy_done(&mut self) {
        self.empty(b'c');
    }

    pub fn parse_complete(&mut self) {
        self.empty(b'1');
    }

    pub fn bind_complete(&mut self) {
        match self.buffer.capacity() == 0 && !self.owes_bind {
            true => self.owes_bind = true,
            false => self.buffer().put_slice(BIND_COMPLETE),
        }
    }

    pub fn close_complete(&mut self) {
        self.empty(b'3');
    }

    pub fn no_data(&mut self) {
        self.empty(b'n');
    }

    pub fn empty_query(&mut self) {
        self.empty(b'I');
    }

    pub fn portal_suspended(&mut self) {
        self.empty(b's');
    }
}
