//! Chooses between [symbols](lg_columns::symbols) and LZ4 for text.
//!
//! Codes are preferred, since a lookup decodes just one value and a query can pass them on as they are. Learning symbols
//! takes as long as coding 10 MB, so a node keeps each column's for its later segments, until they have worn out.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use lg_columns::symbols::{Coder, Symbols};
use lg_types::{TableId, shrunk};

use super::builder::BLOCK_BYTES;
use super::page::{Packing, Source, Summary};
use crate::{Cache, Weighed};

/// Holds the coders of about 200 columns.
const CACHE_BYTES: u64 = 32 << 20;
/// Symbols are learnt from no less than this part of a full segment, which is usually 64 KiB.
const SAMPLES_PER_SEGMENT: usize = 512;
/// A choice lasts for as much text as this many full segments hold.
const LIFETIME_SEGMENTS: usize = 8;
/// A page that the symbols no longer suit wears them out this many times as fast.
const MISFIT_WEAR: usize = 32;
/// A longer page has a long value, in which LZ4 finds more than symbols do.
const LONGEST_CODED_PAGE: usize = 2 * BLOCK_BYTES;
const TRIAL_PAGES: usize = 8;
/// What a coded page may take besides its share, so that a few rows are stored as their neighbours are.
const PAGE_ALLOWANCE: usize = 64;

/// What one node has learnt about the text columns that it writes.
#[derive(Clone)]
pub struct Codebooks {
    by_column: Arc<Cache<(TableId, usize), Arc<Codebook>>>,
    segment_bytes: usize,
}

struct Codebook {
    /// `None` if LZ4 is clearly smaller, or codes save little.
    coder: Option<Box<Coder>>,
    /// Stored bytes for each byte of text, in the trial.
    ratio: f64,
    /// In bytes of text.
    wear: AtomicUsize,
}

/// Writes one text column of one segment.
pub struct TextWriter {
    codebooks: Codebooks,
    column: (TableId, usize),
    /// Once chosen, it serves the rest of the segment.
    codebook: Option<Arc<Codebook>>,
    written: usize,
}

impl Codebooks {
    /// `segment_bytes` are the values in a full segment.
    pub fn new(segment_bytes: usize) -> Codebooks {
        Codebooks { by_column: crate::cache(CACHE_BYTES, 1).into(), segment_bytes }
    }

    pub(super) fn writer(&self, table: TableId, column: usize) -> TextWriter {
        TextWriter { codebooks: self.clone(), column: (table, column), codebook: None, written: 0 }
    }
}

impl TextWriter {
    pub fn symbols(&self) -> Option<Arc<Symbols>> {
        Some(self.codebook.as_ref()?.coder.as_ref()?.symbols().clone())
    }

    pub fn encode(&mut self, source: &Source, rows: Range<usize>, out: &mut Vec<u8>) -> Summary {
        self.codebook = self.codebook.take().or_else(|| self.choose(source, &rows));
        self.written += text_bytes(source, &rows);
        let coded = self.codebook.as_ref().and_then(|codebook| codebook.encode(source, &rows, out));
        coded.unwrap_or_else(|| source.encode(rows, Packing::Lz4, out))
    }

    /// `None` while the segment has too little text to repay a table in each of its files.
    fn choose(&self, source: &Source, page: &Range<usize>) -> Option<Arc<Codebook>> {
        let Codebooks { by_column, segment_bytes } = &self.codebooks;
        let (least, at_hand) =
            (shrunk(segment_bytes / SAMPLES_PER_SEGMENT, 1), text_bytes(source, &(0..source.rows())));
        let is_sound = |known: &Arc<Codebook>| known.wear.load(Relaxed) < LIFETIME_SEGMENTS * segment_bytes;
        if let Some(known) = by_column.get(&self.column).filter(is_sound) {
            return (self.written + at_hand >= least).then_some(known);
        }
        let learnt = (at_hand >= least).then(|| Arc::new(Codebook::learn(source, page.len())))?;
        by_column.insert(self.column, learnt.clone());
        Some(learnt)
    }
}

impl Codebook {
    /// Tries both ways on some pages from all over `source`.
    fn learn(source: &Source, page_rows: usize) -> Codebook {
        let starts = (0..=source.rows() - page_rows).step_by(page_rows.max(source.rows() / TRIAL_PAGES));
        let pages = starts.map(|start| start..start + page_rows);
        let pages = Vec::from_iter(pages.filter(|page| text_bytes(source, page) <= LONGEST_CODED_PAGE));
        if pages.is_empty() {
            return Codebook { coder: None, ratio: 1.0, wear: 0.into() };
        }
        let coder = Coder::learn(&source.values(0..source.rows()), true);
        let [coded, compressed, plain] = [Packing::Codes(&coder), Packing::Lz4, Packing::None]
            .map(|packing| pages.iter().map(|page| stored_bytes(source, page, packing)).sum::<usize>());
        let text: usize = pages.iter().map(|page| text_bytes(source, page)).sum();
        let pays = shrunk(coded <= plain * 3 / 4 && !is_clearly_smaller(compressed, coded), true);
        Codebook { coder: pays.then_some(coder), ratio: coded as f64 / text as f64, wear: 0.into() }
    }

    /// Appends a coded page, unless this one is better off without.
    fn encode(&self, source: &Source, rows: &Range<usize>, out: &mut Vec<u8>) -> Option<Summary> {
        let (text, start) = (text_bytes(source, rows), out.len());
        self.wear.fetch_add(text, Relaxed);
        let coder = self.coder.as_ref().filter(|_| text <= LONGEST_CODED_PAGE)?;
        let summary = source.encode(rows.clone(), Packing::Codes(coder), out);
        let coded = (out.len() - start).saturating_sub(PAGE_ALLOWANCE);
        if is_clearly_smaller((text as f64 * self.ratio) as usize, coded) {
            self.wear.fetch_add(MISFIT_WEAR * text, Relaxed);
            if coded > text || is_clearly_smaller(stored_bytes(source, rows, Packing::Lz4), coded) {
                out.truncate(start);
                return None;
            }
        }
        Some(summary)
    }
}

impl Weighed for Arc<Codebook> {
    fn bytes(&self) -> usize {
        128 + self.coder.as_deref().map_or(0, size_of_val)
    }
}

fn is_clearly_smaller(bytes: usize, than: usize) -> bool {
    bytes + bytes / 5 < than
}

fn text_bytes(source: &Source, rows: &Range<usize>) -> usize {
    source.bytes_before(rows.end) - source.bytes_before(rows.start)
}

fn stored_bytes(source: &Source, rows: &Range<usize>, packing: Packing) -> usize {
    let mut page = Vec::new();
    source.encode(rows.clone(), packing, &mut page);
    page.len()
}
