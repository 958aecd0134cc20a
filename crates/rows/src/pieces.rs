//! Cuts overlapping files into pieces of bounded size, for scans, compactions and loads' checks.

use lg_segment::File;
use lg_types::{Key, KeyRange};

use crate::manifest::Source;

/// A key range, and the files that overlap it, oldest first.
pub(crate) struct Piece {
    pub range: KeyRange,
    pub sources: Vec<Source>,
}

/// Cuts `range` where large files begin, so that a piece has about one file's worth of each run at most.
pub(crate) fn pieces(sources: &[Source], range: &KeyRange, file_bytes: u64) -> Vec<Piece> {
    let mut files: Vec<&File> =
        sources.iter().map(Source::file).filter(|file| file.overlaps(range)).collect();
    files.sort_by_key(|file| &file.first);
    let (mut starts, mut gathered) = (vec![&range.start], 0);
    for file in files {
        let bytes = u64::from(file.bytes);
        let is_due = gathered >= file_bytes / 2 || gathered > 0 && bytes >= file_bytes / 8;
        if is_due && starts.last().is_some_and(|&start| *start < file.first) {
            starts.push(&file.first);
            gathered = 0;
        }
        gathered += bytes;
    }
    let ends = starts[1..].iter().map(|&next| Some(next.clone())).chain([range.end.clone()]);
    let empty = |(&start, end): (&&Key, _)| Piece {
        range: KeyRange { start: start.clone(), end },
        sources: Vec::new(),
    };
    let mut pieces = Vec::from_iter(starts.iter().zip(ends).map(empty));
    for source in sources {
        let first = pieces.partition_point(|piece| !piece.range.ends_after(&source.file().first));
        let reached = pieces[first..].iter_mut().take_while(|piece| source.file().overlaps(&piece.range));
        reached.for_each(|piece| piece.sources.push(source.clone()));
    }
    pieces
}
