//! Recuts a scan so that each file is read once, on its own node (journal/scans-of-written-tables.md).

use lg_segment::Fingerprint;
use lg_types::HashMap;

use super::{ScanPart, Share};
use crate::memtable::Recent;

/// A tablet's unflushed rows are gathered into parts of about this size.
const UNFLUSHED_BYTES: u64 = 1 << 20;

/// Parts that together return the same rows as whole plans' `parts`. Each shows one file or some unflushed rows, and
/// needs only the keys of the newer layers. Their ranges overlap, so they cannot be run in order, nor with an overlay.
pub fn scatter(parts: &[ScanPart]) -> Vec<ScanPart> {
    parts.chunk_by(|_, next| next.continues_plan).flat_map(scatter_plan).collect()
}

/// Tablets that share a file may lay different ones over it, so each plan stays apart.
fn scatter_plan(plan: &[ScanPart]) -> Vec<ScanPart> {
    if plan.iter().any(|part| part.loaded > 0) {
        return plan.to_vec();
    }
    let (mut files, mut unflushed) = (Vec::new(), Vec::new());
    let mut places = HashMap::<Fingerprint, usize>::default();
    for piece in plan {
        for (nth, source) in piece.sources.iter().enumerate() {
            let place = *places.entry(source.fingerprint()).or_insert(files.len());
            files.extend((place == files.len()).then(|| piece.only_file(nth)));
            files[place].extend_file(piece, nth);
        }
        unflushed.extend(piece.only_unflushed());
    }
    unflushed.dedup_by(|next, part| part.try_extend_unflushed(next));
    files.append(&mut unflushed);
    files
}

impl ScanPart {
    /// It has no rows until it is extended.
    fn only_file(&self, nth: usize) -> ScanPart {
        let (source, mut range) = (self.sources[nth].clone(), self.range.clone());
        range.start = range.start.max(source.file().first.clone());
        ScanPart::new(range, vec![source], None, Share { rows: 0, bytes: 0, ..self.shares[nth] })
    }

    /// Goes on to the end of the next piece, whose `nth` source is this part's file.
    fn extend_file(&mut self, piece: &ScanPart, nth: usize) {
        let Some(added) = piece.range.intersect(&piece.sources[nth].file().range()) else { return };
        self.range.end = added.end.clone();
        self.rows += piece.shares[nth].rows;
        self.bytes += piece.shares[nth].bytes;
        for newer in &piece.sources[nth + 1..] {
            if newer.file().overlaps(&added)
                && self.sources.iter().all(|known| known.fingerprint() != newer.fingerprint())
            {
                self.sources.push(newer.clone());
                self.unshown += 1;
            }
        }
        if let Some((owner, recent)) = &piece.recent {
            let (_, own) =
                self.recent.get_or_insert_with(|| (*owner, Recent { keys_only: true, ..recent.clone() }));
            own.memtables.extend(&recent.memtables);
            // Keys alone need no order among their versions.
            own.memtables.sort_unstable();
            own.memtables.dedup();
        }
        self.recent.iter_mut().for_each(|(_, recent)| recent.range = self.range.clone());
    }

    fn only_unflushed(&self) -> Option<ScanPart> {
        let share = *self.shares.get(self.sources.len())?;
        Some(ScanPart::new(self.range.clone(), Vec::new(), self.recent.clone(), share))
    }

    /// The pieces between the two, if any, have no unflushed rows.
    fn try_extend_unflushed(&mut self, next: &ScanPart) -> bool {
        let Some(((_, own), (_, other))) = self.recent.as_mut().zip(next.recent.as_ref()) else {
            return false;
        };
        let fits = own.memtables == other.memtables && self.bytes + next.bytes <= UNFLUSHED_BYTES;
        if fits {
            (self.range.end, own.range.end) = (next.range.end.clone(), next.range.end.clone());
            (self.rows, self.bytes) = (self.rows + next.rows, self.bytes + next.bytes);
        }
        fits
    }
}
