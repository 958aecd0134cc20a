//! Many parts in one message, for `#[serde(with)]`. A segment is described once, however many of them name it.

use std::sync::Arc;

use lg_segment::Segment;
use lg_types::HashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ScanPart;
use crate::manifest::Source;

#[derive(Default, Serialize, Deserialize)]
struct Packed {
    segments: Vec<Arc<Segment>>,
    /// Each without its sources, and then their segments' numbers and their positions.
    parts: Vec<(ScanPart, Vec<(usize, usize)>)>,
}

pub fn serialize<S: Serializer>(parts: &[ScanPart], serializer: S) -> Result<S::Ok, S::Error> {
    pack(parts).serialize(serializer)
}

/// For a receiver that only runs them. It needs no summaries, nor a segment's files after the last that a part names.
pub mod to_run {
    pub use super::deserialize;
    use super::*;

    pub fn serialize<S: Serializer>(parts: &[ScanPart], serializer: S) -> Result<S::Ok, S::Error> {
        let mut packed = pack(parts);
        let mut named = vec![0; packed.segments.len()];
        for &(number, position) in packed.parts.iter().flat_map(|(_, sources)| sources) {
            named[number] = named[number].max(position + 1);
        }
        for (segment, count) in packed.segments.iter_mut().zip(named) {
            let mut files = segment.files[..count].to_vec();
            files.iter_mut().for_each(|file| file.summary = Default::default());
            Arc::make_mut(segment).files = files.into();
        }
        packed.serialize(serializer)
    }
}

fn pack(parts: &[ScanPart]) -> Packed {
    let (mut packed, mut numbers) = (Packed::default(), HashMap::default());
    for mut part in parts.iter().cloned() {
        let number = |Source { segment, position }| {
            // Tablets that share a segment may know different stores for it.
            let number = numbers.entry((segment.id, segment.stores)).or_insert_with(|| {
                packed.segments.push(segment);
                packed.segments.len() - 1
            });
            (*number, position)
        };
        let sources = part.sources.drain(..).map(number).collect();
        packed.parts.push((part, sources));
    }
    packed
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ScanPart>, D::Error> {
    let Packed { segments, parts } = Packed::deserialize(deserializer)?;
    let source =
        |(number, position)| Some(Source { segment: Arc::clone(segments.get::<usize>(number)?), position });
    let whole = |(part, sources): (ScanPart, Vec<_>)| {
        Some(ScanPart { sources: sources.into_iter().map(source).collect::<Option<_>>()?, ..part })
    };
    parts.into_iter().map(whole).collect::<Option<_>>().ok_or_else(|| D::Error::custom("an unknown segment"))
}
