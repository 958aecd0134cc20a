//! A manifest as what it adds to earlier ones. An edit comes from comparing them, so no job describes what it did.

use std::hash::Hash;
use std::sync::Arc;

use lg_segment::Segment;
use lg_types::{HashMap, Key, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Manifest, Run};
use crate::history::Piece;
use crate::{History, Stamps};

#[derive(Serialize, Deserialize)]
pub struct ManifestEdit {
    revision: u64,
    newest: Timestamp,
    runs: Vec<Vec<Stretch<Arc<Segment>>>>,
    /// Without its pieces, and those.
    history: Option<(History, Vec<Stretch<Arc<Piece>>>)>,
    stamps: Option<Vec<Stretch<(Key, Timestamp)>>>,
    /// Of the result. Other bases than its own would name the wrong segments.
    digest: u64,
}

/// Part of a list.
#[derive(Serialize, Deserialize)]
enum Stretch<T> {
    /// Positions count through all that the bases list, one after the other.
    Same {
        start: usize,
        len: usize,
    },
    New(Vec<T>),
}

impl Manifest {
    /// Segments and pieces count as the same only if they are shared in memory, as all that no job has touched are.
    pub fn edit_of(&self, bases: &[&Manifest]) -> ManifestEdit {
        let (segments, pieces) =
            (Known::of(segments_of(bases), address), Known::of(pieces_of(bases), address));
        ManifestEdit {
            revision: self.revision,
            newest: self.newest,
            runs: self.runs.iter().map(|run| segments.describe(&run.0)).collect(),
            history: self
                .history
                .as_ref()
                .map(|own| (own.with_pieces(Vec::new()), pieces.describe(own.pieces()))),
            stamps: self
                .stamps
                .as_ref()
                .map(|own| Known::of(stamps_of(bases), |stamp| stamp).describe(&own.0)),
            digest: self.digest(),
        }
    }

    /// Without its history and stamps, which a log does not keep for a snapshot.
    pub fn runs_alone(&self) -> Manifest {
        Manifest { runs: self.runs.clone(), history: None, stamps: None, ..*self }
    }

    fn digest(&self) -> u64 {
        let history = self.history.iter().flat_map(|history| history.segments());
        let places = self.row_segments().chain(history).flat_map(|segment| {
            segment.stores.map(|store| u64::from(store.0)).into_iter().chain([segment.id.0])
        });
        places.fold(0, |digest, next| (digest ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32))
    }
}

impl ManifestEdit {
    /// `None` if it was made from other `bases`.
    pub fn apply(self, bases: &[&Manifest]) -> Option<Manifest> {
        let segments = segments_of(bases);
        let runs = self.runs.into_iter().map(|run| expand(run, &segments).map(Run)).collect::<Option<_>>()?;
        let mut manifest = Manifest {
            revision: self.revision,
            newest: self.newest,
            runs: Arc::new(runs),
            ..Manifest::default()
        };
        if let Some((history, pieces)) = self.history {
            manifest.history = Some(history.with_pieces(expand(pieces, &pieces_of(bases))?).into());
        }
        if let Some(stamps) = self.stamps {
            manifest.stamps = Some(Stamps(expand(stamps, &stamps_of(bases))?).into());
        }
        (manifest.digest() == self.digest).then_some(manifest)
    }
}

fn segments_of<'a>(bases: &[&'a Manifest]) -> Vec<&'a Arc<Segment>> {
    bases.iter().flat_map(|base| base.row_segments()).collect()
}

fn pieces_of<'a>(bases: &[&'a Manifest]) -> Vec<&'a Arc<Piece>> {
    bases.iter().flat_map(|base| &base.history).flat_map(|history| history.pieces()).collect()
}

fn stamps_of<'a>(bases: &[&'a Manifest]) -> Vec<&'a (Key, Timestamp)> {
    bases.iter().flat_map(|base| &base.stamps).flat_map(|stamps| &stamps.0).collect()
}

fn address<T>(shared: &Arc<T>) -> *const T {
    Arc::as_ptr(shared)
}

/// Where the bases list each item.
struct Known<'a, T, I> {
    identify: fn(&'a T) -> I,
    positions: HashMap<I, usize>,
}

impl<'a, T: Clone, I: Eq + Hash> Known<'a, T, I> {
    fn of(items: Vec<&'a T>, identify: fn(&'a T) -> I) -> Self {
        Known { identify, positions: items.into_iter().map(identify).zip(0..).collect() }
    }

    fn describe(&self, list: &'a [T]) -> Vec<Stretch<T>> {
        let mut stretches = Vec::new();
        for item in list {
            match (stretches.last_mut(), self.positions.get(&(self.identify)(item))) {
                (Some(Stretch::Same { start, len }), Some(&position)) if *start + *len == position => {
                    *len += 1
                }
                (_, Some(&start)) => stretches.push(Stretch::Same { start, len: 1 }),
                (Some(Stretch::New(items)), None) => items.push(item.clone()),
                (_, None) => stretches.push(Stretch::New(vec![item.clone()])),
            }
        }
        stretches
    }
}

fn expand<T: Clone>(stretches: Vec<Stretch<T>>, known: &[&T]) -> Option<Vec<T>> {
    let mut list = Vec::new();
    for stretch in stretches {
        match stretch {
            Stretch::Same { start, len } => {
                list.extend(known.get(start..)?.get(..len)?.iter().copied().cloned())
            }
            Stretch::New(items) => list.extend(items),
        }
    }
    Some(list)
}
