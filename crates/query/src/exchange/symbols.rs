//! Compresses text with FSST: a table gives one-byte codes to a column's 255 most useful short strings.
//!
//! On names, addresses and the like it saves about as much as zstd does, for a quarter of the time.
//! That is less than the transport would spend on the saved bytes, so it pays on any link.

use fsst::{Decompressor, Symbol};
use lg_types::shrunk;

use super::coder::Coder;
use super::refine;
use crate::batch::{self, Batch};

const SYMBOLS: usize = 255;
/// Refining takes about 4 ms, which the shorter codes of a column of this size repay.
const REFINE_FOR_BYTES: usize = 16 << 20;

/// A sender's table for each column of text or bytes.
pub struct Encoders {
    coders: Vec<Option<Box<Coder>>>,
    /// For each column the number of symbols, and then each one's length and bytes.
    pub description: Vec<u8>,
}

impl Encoders {
    /// Takes about 2 ms a column. Text that the tables do not suit is sent as it is.
    pub fn train(samples: &[&Batch], rows_to_send: usize) -> Encoders {
        let rows: usize = samples.iter().map(|batch| batch.rows).sum();
        let mut encoders = Encoders { coders: Vec::new(), description: Vec::new() };
        for column in 0..samples.first().map_or(0, |batch| batch.columns.len()) {
            let stretches = samples.iter().map(|batch| {
                let (offsets, bytes) = batch::strings(&batch.columns[column])?;
                Some(&bytes[offsets[0] as usize..offsets[batch.rows] as usize])
            });
            let trained = stretches.collect::<Option<Vec<_>>>().map(|texts| {
                let (symbols, bytes) =
                    (refine::train(&texts), texts.iter().map(|text| text.len()).sum::<usize>());
                let is_large = rows_to_send.saturating_mul(bytes) / rows.max(1) > shrunk(REFINE_FOR_BYTES, 1);
                if is_large { refine::refine(&symbols, &texts) } else { symbols }
            });
            encoders.description.push(trained.as_ref().map_or(0, Vec::len) as u8);
            for symbol in trained.iter().flatten() {
                encoders.description.push(symbol.length);
                encoders.description.extend_from_slice(&symbol.bytes.to_le_bytes()[..symbol.length.into()]);
            }
            encoders.coders.push(trained.as_deref().map(Coder::new));
        }
        encoders
    }

    /// Appends the codes for `bytes`, unless they would be no shorter.
    pub fn compress(&self, column: usize, bytes: &[u8], out: &mut Vec<u8>) -> bool {
        let (Some(coder), start) = (&self.coders[column], out.len()) else { return false };
        coder.code(bytes, out);
        let is_shorter = out.len() - start < bytes.len();
        if !is_shorter {
            out.truncate(start);
        }
        is_shorter
    }
}

/// A receiver's copy of one sender's tables.
#[derive(Default)]
pub struct Decoders(Vec<([Symbol; SYMBOLS], [u8; SYMBOLS])>);

impl Decoders {
    /// Reads [`Encoders::description`].
    pub fn parse(mut input: &[u8]) -> Option<Decoders> {
        let mut tables = Vec::new();
        while let Some(&count) = input.split_off_first() {
            let (mut symbols, mut lengths) = ([Symbol::ZERO; SYMBOLS], [0; SYMBOLS]);
            for (symbol, length) in symbols.iter_mut().zip(&mut lengths).take(count.into()) {
                let mut bytes = [0; 8];
                *length = *input.split_off_first()?;
                bytes
                    .get_mut(..usize::from(*length))?
                    .copy_from_slice(input.split_off(..usize::from(*length))?);
                *symbol = Symbol::from_slice(&bytes);
            }
            tables.push((symbols, lengths));
        }
        Some(Decoders(tables))
    }

    pub fn decompress(&self, column: usize, codes: &[u8], length: usize) -> Option<Vec<u8>> {
        let (symbols, lengths) = self.0.get(column)?;
        let mut bytes = Vec::with_capacity(length + size_of::<Symbol>());
        let written = Decompressor::new(symbols, lengths).decompress_into(codes, bytes.spare_capacity_mut());
        // SAFETY: the decompressor has written that many bytes.
        unsafe { bytes.set_len(written) };
        (written == length).then_some(bytes)
    }
}
