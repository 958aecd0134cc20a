//! Finds the frames in the journal's files, among the remains of earlier laps, which hold clients' bytes.

use std::io::{self, ErrorKind};

use bytes::Bytes;

use crate::disk::{BLOCK, Salvaged};
use crate::journal::{Frame, Header};

/// A file as a starting store finds it.
pub(crate) struct Scanned {
    contents: Salvaged,
    pub frames: Vec<(usize, Frame)>,
}

impl Scanned {
    pub fn all(files: Vec<Salvaged>) -> io::Result<Vec<Scanned>> {
        let is_unreadable = |file: &Salvaged| file.unreadable.len() * BLOCK >= file.data.len();
        if files.iter().all(is_unreadable) && files.iter().any(|file| !file.data.is_empty()) {
            return Err(io::Error::new(ErrorKind::InvalidData, "no block of the journal can be read"));
        }
        let salt = salt(&files)?;
        let scanned = |contents: Salvaged| {
            let frames = salt.map_or(Ok(Vec::new()), |salt| scan(&contents.data, salt))?;
            Ok(Scanned { contents, frames })
        };
        files.into_iter().map(scanned).collect()
    }

    pub fn len(&self) -> usize {
        self.contents.data.len()
    }

    pub fn is_readable(&self) -> bool {
        self.contents.unreadable.is_empty()
    }

    /// Whether this frame may have been saved at `offset`, and lost to a block that cannot be read.
    pub fn may_hide(&self, frame: u64, offset: usize) -> bool {
        let Salvaged { data, unreadable } = &self.contents;
        let begins = data.get(offset..).and_then(Header::of).is_some_and(|header| header.number == frame);
        unreadable.range(offset..).next().is_some_and(|&first| first == offset || begins)
    }
}

/// The first block of a file is never inside another frame, so its salt and its version are the true ones.
fn salt(files: &[Salvaged]) -> io::Result<Option<u64>> {
    let firsts: Vec<_> = files.iter().map(|file| Frame::parse(&file.data)).collect::<io::Result<_>>()?;
    if let Some(frame) = firsts.iter().flatten().next() {
        return Ok(Some(frame.salt));
    }
    // Each is damaged, but perhaps not in its salt. Failing that, a lap's own frames come before older remains.
    let claimed: Vec<_> = files.iter().filter_map(|file| Some(Header::of(&file.data)?.salt)).collect();
    let whole = files.iter().flat_map(|Salvaged { data, .. }| {
        let salt_at = |offset| Some((offset, Frame::parse(&data.slice(offset..)).ok()??.salt));
        (0..data.len()).step_by(BLOCK).filter_map(salt_at)
    });
    Ok(whole.min_by_key(|(offset, salt)| (!claimed.contains(salt), *offset)).map(|(_, salt)| salt))
}

/// Every whole frame of this journal in a file, with its offset: also those after a bad one, and those of earlier laps.
pub(crate) fn scan(data: &Bytes, salt: u64) -> io::Result<Vec<(usize, Frame)>> {
    let (mut frames, mut offset) = (Vec::new(), 0);
    while offset < data.len() {
        let is_genuine = Header::of(&data[offset..]).is_some_and(|header| header.salt == salt);
        let frame = if is_genuine { Frame::parse(&data.slice(offset..))? } else { None };
        let size = frame.as_ref().map_or(BLOCK, |frame| frame.blocks.len());
        frames.extend(frame.map(|frame| (offset, frame)));
        offset += size;
    }
    Ok(frames)
}

#[cfg(test)]
mod tests;
