//! The tables of symbols by which text travels.
//!
//! Stored text comes with its codes and its table. For other text the sender learns a table, since coding takes less
//! time than the transport would spend on the saved bytes. Both ends of a stream remember the same recent tables.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use lg_columns::symbols::{Coder, Symbols};
use lg_types::shrunk;
use tokio::sync::OnceCell;

use crate::batch::{self, Batch};

/// Learning symbols takes longer than sending this much without them.
const LEARN_AFTER_BYTES: usize = 256 << 10;
/// Refining takes about 4 ms, which the shorter codes of a column of this size repay.
const REFINE_FOR_BYTES: usize = 16 << 20;
/// How many tables a stream remembers. In place of a position among them, it announces a new one.
const REMEMBERED: u8 = 64;

/// The tables that some encoded rows name, by their positions here.
pub type Tables = Vec<Arc<Symbols>>;

/// A sender's own table for each column of text or bytes.
pub struct Coders {
    /// Each with the bytes that have come without codes.
    columns: Vec<(OnceCell<Box<Coder>>, AtomicUsize)>,
    /// An estimate.
    rows_to_send: usize,
}

impl Coders {
    pub fn new(columns: usize, rows_to_send: usize) -> Coders {
        Coders { columns: (0..columns).map(|_| Default::default()).collect(), rows_to_send }
    }

    /// Takes about 2 ms for a column, once it has sent enough to repay that.
    /// Other producers wait, since they would fill the links with plain text meanwhile.
    pub async fn learn(&self, batches: &[&Batch]) {
        for (column, (coder, sent)) in self.columns.iter().enumerate().filter(|(_, own)| !own.0.initialized())
        {
            let (mut texts, mut rows) = (Vec::new(), 0);
            for (offsets, bytes) in batches.iter().filter_map(|batch| batch::strings(&batch.columns[column]))
            {
                texts.push(&bytes[offsets[0] as usize..offsets[offsets.len() - 1] as usize]);
                rows += offsets.len() - 1;
            }
            let bytes = texts.iter().map(|text| text.len()).sum::<usize>();
            if bytes > 0 && sent.fetch_add(bytes, Relaxed) + bytes > LEARN_AFTER_BYTES {
                let is_large = self.rows_to_send.saturating_mul(bytes) / rows > shrunk(REFINE_FOR_BYTES, 1);
                coder.get_or_init(async || Coder::learn(&texts, is_large)).await;
            }
        }
    }

    pub fn get(&self, column: usize) -> Option<&Coder> {
        self.columns.get(column)?.0.get().map(Box::as_ref)
    }
}

/// One end's memory of the tables that a stream has carried.
#[derive(Default)]
pub struct Remembered(VecDeque<Arc<Symbols>>);

impl Remembered {
    pub fn describe(&mut self, tables: &Tables, out: &mut Vec<u8>) {
        for table in tables {
            let known = self.0.iter().position(|known| known == table);
            out.push(known.map_or(REMEMBERED, |position| position as u8));
            if known.is_none() {
                out.extend(self.remember(table.clone()).describe());
            }
        }
    }

    /// Reads what the other end's [`Remembered::describe`] wrote.
    pub fn parse(&mut self, mut input: &[u8]) -> Option<Tables> {
        let mut tables = Tables::new();
        while let Some(&position) = input.split_off_first() {
            tables.push(match position {
                REMEMBERED => self.remember(Symbols::parse(&mut input)?.into()),
                _ => self.0.get(position.into())?.clone(),
            });
        }
        Some(tables)
    }

    fn remember(&mut self, table: Arc<Symbols>) -> Arc<Symbols> {
        self.0.push_front(table.clone());
        self.0.truncate(REMEMBERED.into());
        table
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_describes_a_table_again_only_once_both_ends_have_forgotten_it() {
        let table = |nth: u8| Arc::new(Symbols::parse(&mut &[1, nth, 0][..]).unwrap());
        let (mut rng, mut sender, mut receiver) =
            (fastrand::Rng::with_seed(1), Remembered::default(), Remembered::default());
        let mut send = |tables: Tables| {
            let mut bytes = Vec::new();
            sender.describe(&tables, &mut bytes);
            assert_eq!(receiver.parse(&bytes), Some(tables));
            bytes.len()
        };
        assert_eq!([send(vec![table(1)]), send(vec![table(1)])], [4, 1]);
        for count in 0..200 {
            send((0..count).map(|_| table(rng.u8(..150))).collect());
        }
    }
}
