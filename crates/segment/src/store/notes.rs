//! What scrubs have learnt, kept for the next run: which files are damaged, and how far a pass has come.
//!
//! Each note is the name of an empty file, so it needs no room on a full disk, and has no contents to rot.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{DIR, Store, Stored};
use crate::SegmentId;

const DAMAGED: &str = "damaged";
const SCRUBBED: &str = "scrubbed";

/// How far scrubs have come. Dates are in seconds since 1970.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Bookmark {
    /// Every file has been checked or written since.
    pub checked_since: u64,
    /// When an unfinished pass began, and the segment at which it goes on.
    pub unfinished: Option<(u64, SegmentId)>,
}

impl Bookmark {
    fn name(&self) -> String {
        let pass = self.unfinished.map(|(began, next)| format!("-{began:x}-{:x}", next.0));
        format!("since-{:x}{}", self.checked_since, pass.unwrap_or_default())
    }

    fn parse(name: &str) -> Option<Bookmark> {
        let mut numbers =
            name.strip_prefix("since-")?.split('-').map(|hex| u64::from_str_radix(hex, 16).ok());
        let mut next = || numbers.next().flatten();
        Some(Bookmark { checked_since: next()?, unfinished: next().zip(next().map(SegmentId)) })
    }
}

impl Store {
    /// Notes it first, so that no restart takes back what an owner has heard. Returns whether that is news.
    pub async fn set_damaged(&self, file: &Stored, is_damaged: bool) -> bool {
        // Written again at each check, in case the disk refused it before.
        if is_damaged || file.damaged.load(Relaxed) {
            self.note_damage(&file.name, is_damaged).await;
        }
        file.damaged.swap(is_damaged, Relaxed) != is_damaged
    }

    pub(super) async fn note_damage(&self, file: &str, is_damaged: bool) {
        let note = file.replacen(DIR, DAMAGED, 1);
        complain(if is_damaged { self.write_note(&note).await } else { self.disk.remove(&note).await });
    }

    pub(super) async fn noted_damage(&self) -> BTreeSet<String> {
        self.notes(DAMAGED).await.map(|name| format!("{DIR}/{name}")).collect()
    }

    /// A crash may leave several, all of them true.
    pub async fn bookmark(&self) -> Option<Bookmark> {
        self.notes(SCRUBBED).await.filter_map(|name| Bookmark::parse(&name)).max()
    }

    /// The old one stays unless the new one is saved, since a store without any counts from its start.
    pub async fn set_bookmark(&self, bookmark: Bookmark) {
        let name = bookmark.name();
        let replace = async {
            self.write_note(&format!("{SCRUBBED}/{name}")).await?;
            for old in self.notes(SCRUBBED).await.filter(|old| *old != name) {
                self.disk.remove(&format!("{SCRUBBED}/{old}")).await?;
            }
            Ok(())
        };
        complain(replace.await);
    }

    async fn write_note(&self, name: &str) -> io::Result<()> {
        self.disk.write(name, 0, Bytes::new()).await?;
        self.disk.sync(name).await
    }

    async fn notes(&self, dir: &str) -> impl Iterator<Item = String> + use<> {
        complain(self.disk.list(dir).await).into_iter().map(|file| file.name)
    }
}

/// A store is worth more without its notes than stopped, since scrubs find everything again.
fn complain<T: Default>(result: io::Result<T>) -> T {
    result.inspect_err(|error| tracing::warn!("a scrub's notes cannot be kept: {error}")).unwrap_or_default()
}
