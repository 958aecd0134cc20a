//! Whole data files, as backups copy them. A file's body says nothing of its segment or position, so any may take it.

use bytes::Bytes;
use lg_mux::Lane;
use lg_shard::coding::{self, DATA};
use lg_types::Result;

use crate::descriptor::Extent;
use crate::format::{Index, Label, from_section};
use crate::{Encoded, File, Segment, Segments, Summary};

impl Segment {
    /// The length and CRC-32 of a shard's body.
    pub fn checksum(&self, position: usize) -> (u32, u32) {
        (self.bodies[position].len, self.bodies[position].crc)
    }
}

impl Segments {
    /// It blocks and computes, so poll it off the core thread.
    pub async fn read_body(&self, segment: &Segment, position: usize) -> Result<Bytes> {
        self.read(segment.access(position, Lane::Background), &[segment.bodies[position]]).await
    }
}

impl Encoded {
    /// From one to four files with their bodies, in key order. Backups keep no summaries, so those are made anew.
    pub fn of_files(files: Vec<(File, Bytes)>) -> Result<Encoded> {
        let mut encoded = Encoded { bodies: Default::default(), files: Vec::new(), filters: Vec::new() };
        for (file, body) in files {
            let section = |extent: Extent| {
                let start = (extent.offset as usize).saturating_sub(Label::BYTES);
                body.get(start..start + extent.len as usize).unwrap_or_default()
            };
            let summary = Summary::new(
                &Index::decode(section(file.index))?.layout,
                &from_section(section(file.bounds))?,
            );
            encoded.bodies[encoded.files.len()] = body;
            encoded.files.push(File { summary, ..file });
        }
        let parity = coding::parity(std::array::from_fn(|position| &encoded.bodies[position][..]));
        encoded.bodies[DATA..].clone_from_slice(&parity.map(Bytes::from));
        Ok(encoded)
    }

    pub fn into_files(self) -> Vec<(File, Bytes)> {
        self.files.into_iter().zip(self.bodies).collect()
    }
}
