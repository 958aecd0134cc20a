//! Only a checkpoint has a whole manifest. Each later one is an edit, so a flush or a snapshot logs only what is new.

use lg_rows::Manifest;
use lg_types::release::Version;

use super::{Entry, Record};

/// The first version whose logs have edits.
const SINCE: Version = 6;

/// What the next edit is made from. A log's writer and its replay each follow its entries, and so have the same.
#[derive(Default)]
pub struct Bases {
    own: Manifest,
    /// The last that was logged for a frozen snapshot. Those mostly share the segments that the tablet has replaced.
    frozen: Manifest,
}

impl Bases {
    /// Adds `entry` to `record`, as an edit if it can be one.
    pub fn write(&mut self, entry: &Entry, record: &mut Record, active: impl Fn() -> Version) {
        match entry {
            Entry::Segments { manifest, flushed } if active() >= SINCE => {
                record.push(&Entry::Edit(Box::new(manifest.edit_of(&[&self.own])), *flushed));
            }
            Entry::Keep(at, term, Some(manifest)) if active() >= SINCE => {
                let edit = manifest.runs_alone().edit_of(&[&self.own, &self.frozen]);
                record.push(&Entry::KeepEdit(*at, *term, Box::new(edit)));
            }
            _ => record.push(entry),
        }
        self.follow(entry);
    }

    /// The entry that was given to [`Bases::write`]. `None` for an edit of other bases than these.
    pub fn read<'a>(&mut self, entry: Entry<'a>) -> Option<Entry<'a>> {
        let entry = match entry {
            Entry::Edit(edit, flushed) => Entry::Segments { manifest: edit.apply(&[&self.own])?, flushed },
            Entry::KeepEdit(at, term, edit) => {
                Entry::Keep(at, term, Some(edit.apply(&[&self.own, &self.frozen])?))
            }
            entry => entry,
        };
        self.follow(&entry);
        Some(entry)
    }

    pub fn into_own(self) -> Manifest {
        self.own
    }

    fn follow(&mut self, entry: &Entry) {
        match entry {
            Entry::Checkpoint { manifest, .. } => *self = Bases { own: manifest.clone(), ..Bases::default() },
            Entry::Segments { manifest, .. } => self.own = manifest.clone(),
            Entry::History(history) => self.own.history = Some(history.clone()),
            Entry::Stamps(stamps) => self.own.stamps = Some(stamps.clone()),
            Entry::Keep(_, _, Some(manifest)) => self.frozen = manifest.runs_alone(),
            _ => {}
        }
    }
}
